#include "cli/commands.h"
#include "ops/control/certificate.h"
#include "ops/folder_lock.h"

namespace tidewave::cli {
namespace {

struct CertificateArguments {
  std::filesystem::path config;
  ops::NewCertificate wish;
};

void add_certificate(CLI::App& app) {
  const auto arguments = std::make_shared<CertificateArguments>();
  CLI::App& certificate = *app.add_subcommand("certificate", "Change the HTTPS certificate that viewers get");
  certificate.require_subcommand(1);
  CLI::App& set = *certificate.add_subcommand(
      "set", "Check a certificate's chain and names, and put it in force everywhere");
  add_config_option(set, arguments->config);
  set.add_option("files", arguments->wish.files,
                 "The PEM chain and its key. To serve RSA beside ECDSA, give both pairs")
      ->required()
      ->type_name("CHAIN KEY");
  set.add_option("--authority", arguments->wish.authority,
                 "The root certificate of a private authority, if this machine does not trust it")
      ->type_name("FILE");
  set.add_option("--without", arguments->wish.without,
                 "A public name that it need not cover, such as one that is no longer used")
      ->type_name("NAME")
      ->allow_extra_args(false);
  set.callback([arguments] {
    if (const std::size_t count = arguments->wish.files.size(); count != 2 && count != 4)
      give_up({"give a chain and its key, or two such pairs"});
    check(ops::set_certificate(check(ops::lock_and_load(arguments->config)), arguments->wish));
  });
}

const Registration kCertificateRegistration{Section::kChange, add_certificate};

}  // namespace
}  // namespace tidewave::cli
