#include "net/io/ack_filter.h"

#include <bpf/bpf.h>
#include <bpf/btf.h>
#include <bpf/libbpf.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <memory>
#include <vector>

#include "base/text.h"

namespace tidewave::net {
namespace {

constexpr const char* kInheritedVariable = "TIDEWAVE_ACK_FILTER";
constexpr const char* kName = "tidewave_acks";
// The kernel lets only a program that declares such a licence read a socket's state.
constexpr const char* kLicence = "Dual MIT/GPL";

// An acknowledgement passes once it covers the least of these.
constexpr int kMostBytes = 128'000;
constexpr int kPacingRateShift = 5;  // What is sent in 1/32 s.
constexpr int kWindowShift = 2;      // A quarter of the congestion window.
// All pass on a new connection, where each one widens the window and so shortens the first download.
constexpr int kSlowStartSegments = 1024;
// A link that has lost one packet in 32 is crowded, and there a window that opens late costs the viewer
// speed.
constexpr int kCrowdedLinkShift = 5;

using Types = std::unique_ptr<btf, decltype(&btf__free)>;

// In bits. Looks inside nameless members too.
std::optional<std::uint32_t> offset_in(const btf* types, std::uint32_t id, std::string_view name) {
  const btf_type* type = btf__type_by_id(types, id);
  for (int i = 0; type != nullptr && btf_is_composite(type) && i < btf_vlen(type); ++i) {
    const btf_member& member = btf_members(type)[i];
    const std::string_view own = btf__name_by_offset(types, member.name_off);
    const auto inner = own == name ? 0 : own.empty() ? offset_in(types, member.type, name) : std::nullopt;
    if (inner) return btf_member_bit_offset(type, i) + *inner;
  }
  return std::nullopt;
}

// Writes the filter, instruction by instruction, for the running kernel's layout of a socket.
class Assembler {
 public:
  explicit Assembler(const btf* types) : types_(types) {}

  Result<std::vector<bpf_insn>> assemble() {
    move(kPacket, BPF_REG_1);
    require_bare_acknowledgement();
    load_header(BPF_W, 8);
    move(kCovered, kValue);

    add({BPF_LDX | BPF_MEM | BPF_DW, BPF_REG_1, kPacket, offsetof(__sk_buff, sk)});
    pass_if(BPF_JEQ, BPF_REG_1, 0);
    add({BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_skc_to_tcp_sock});
    pass_if(BPF_JEQ, kValue, 0);
    move(kSocket, kValue);
    require_no_loss();

    load(kValue, "data_segs_out");
    pass_if(BPF_JLT, kValue, kSlowStartSegments);

    load(kValue, "snd_una");
    load(kFlight, "snd_nxt");
    combine(BPF_SUB, kCovered, kValue);
    combine(BPF_SUB, kFlight, kValue);
    pass_if(BPF_JEQ, kCovered, 0);
    pass_if(BPF_JGE, kCovered, kMostBytes);
    pass_if_covers(kFlight);
    load(kValue, "snd_cwnd");
    load(kOther, "mss_cache");
    combine(BPF_MUL, kValue, kOther);
    pass_if_covers(kValue, kWindowShift);
    add({BPF_LDX | BPF_MEM | BPF_DW, kValue, kSocket, static_cast<short>(bit("sock", "sk_pacing_rate") / 8)});
    pass_if_covers(kValue, kPacingRateShift);
    // While data waits, it may be for the receiver's window.
    load(kValue, "write_seq");
    load(kOther, "snd_nxt");
    add({BPF_JMP | BPF_JEQ | BPF_X, kValue, kOther, 2});
    pass_if_covers(kFlight, 1);
    give(0);

    for (const std::size_t jump : passes_) code_[jump].off = static_cast<short>(code_.size() - jump - 1);
    give(-1);
    if (!missing_.empty()) return fail("this kernel's sockets have no field {}", missing_);
    return code_;
  }

 private:
  enum Register : std::uint8_t {
    kValue = 0,
    kOther = 2,
    kFlight = 3,
    kPacket = 6,
    kCovered = 7,
    kSocket = 8
  };

  // Only the ACK flag, and no option but timestamps.
  void require_bare_acknowledgement() {
    constexpr int kBare = 0x5010;
    constexpr int kBareWithOptions = 0x8010;
    constexpr int kTimestampsAlone = 0x0101080a;
    add({BPF_LDX | BPF_MEM | BPF_W, kCovered, kPacket, offsetof(__sk_buff, len)});
    load_header(BPF_H, 12);
    add({BPF_JMP | BPF_JNE | BPF_K, kCovered, 0, 2, 20});
    pass_if(BPF_JNE, kValue, kBare);
    add({BPF_JMP | BPF_JA, 0, 0, 4});
    pass_if(BPF_JNE, kCovered, 32);
    pass_if(BPF_JNE, kValue, kBareWithOptions);
    load_header(BPF_W, 20);
    pass_if(BPF_JNE, kValue, kTimestampsAlone);
  }

  // Without SACK a loss shows only as repeated acknowledgements, and those would all be dropped.
  void require_no_loss() {
    for (const char* count : {"sacked_out", "lost_out", "retrans_out"}) {
      load(kValue, count);
      pass_if(BPF_JNE, kValue, 0);
    }
    load(kValue, "data_segs_out");
    load(kOther, "total_retrans");
    add({BPF_ALU | BPF_RSH | BPF_K, kValue, 0, 0, kCrowdedLinkShift});
    passes_.push_back(code_.size());
    add({BPF_JMP | BPF_JGT | BPF_X, kOther, kValue});
    const std::uint32_t sack = bit("tcp_sock", "rx_opt") + bit("tcp_options_received", "sack_ok");
    add({BPF_LDX | BPF_MEM | BPF_B, kValue, kSocket, static_cast<short>(sack / 8)});
    add({BPF_ALU | BPF_AND | BPF_K, kValue, 0, 0, 1 << sack % 8});
    pass_if(BPF_JEQ, kValue, 0);
  }

  std::uint32_t bit(const char* type, const char* field) {
    const auto offset = offset_in(types_, btf__find_by_name_kind(types_, type, BTF_KIND_STRUCT), field);
    if (!offset) missing_ = field;
    return offset.value_or(0);
  }

  void add(bpf_insn instruction) { code_.push_back(instruction); }
  void move(std::uint8_t to, std::uint8_t from) { add({BPF_ALU64 | BPF_MOV | BPF_X, to, from}); }
  void combine(int operation, Register to, Register with) {
    add({static_cast<std::uint8_t>(BPF_ALU | operation | BPF_X), to, with});
  }
  // Into kValue. The packet begins with its TCP header.
  void load_header(int size, int offset) {
    add({static_cast<std::uint8_t>(BPF_LD | BPF_ABS | size), 0, 0, 0, offset});
  }
  void load(Register to, const char* field) {
    add({BPF_LDX | BPF_MEM | BPF_W, to, kSocket, static_cast<short>(bit("tcp_sock", field) / 8)});
  }
  void pass_if(int test, std::uint8_t left, int right) {
    passes_.push_back(code_.size());
    add({static_cast<std::uint8_t>(BPF_JMP | test | BPF_K), left, 0, 0, right});
  }
  void pass_if_covers(Register bytes, int shift = 0) {
    add({BPF_ALU64 | BPF_RSH | BPF_K, bytes, 0, 0, shift});
    passes_.push_back(code_.size());
    add({BPF_JMP | BPF_JGE | BPF_X, kCovered, bytes});
  }
  // How many of the packet's bytes to keep.
  void give(int bytes) {
    add({BPF_ALU | BPF_MOV | BPF_K, kValue, 0, 0, bytes});
    add({BPF_JMP | BPF_EXIT});
  }

  const btf* types_;
  std::vector<bpf_insn> code_;
  std::vector<std::size_t> passes_;  // Jumps to the end that keeps the packet.
  std::string missing_;
};

Result<int> load_program() {
  libbpf_set_print(nullptr);
  const Types types(btf__parse_raw("/sys/kernel/btf/vmlinux"), btf__free);
  if (!types) return fail("it needs a kernel with BTF (/sys/kernel/btf/vmlinux)");
  return Assembler(types.get()).assemble().and_then([](const std::vector<bpf_insn>& code) -> Result<int> {
    const int program =
        bpf_prog_load(BPF_PROG_TYPE_SOCKET_FILTER, kName, kLicence, code.data(), code.size(), nullptr);
    if (program >= 0) return program;
    return fail("it needs CAP_BPF and CAP_PERFMON, which the package's unit grants ({})",
                std::strerror(-program));
  });
}

std::optional<int> inherited_program() {
  const char* text = std::getenv(kInheritedVariable);
  const std::optional<int> descriptor = parse_number<int>(text != nullptr ? text : "");
  bpf_prog_info info{};
  std::uint32_t size = sizeof info;
  if (!descriptor || bpf_obj_get_info_by_fd(*descriptor, &info, &size) != 0) return std::nullopt;
  return std::string_view(info.name) == kName ? descriptor : std::nullopt;
}

// With them, whoever took over the process could read the kernel's memory.
void give_up_capabilities() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return;
  for (const int capability : {CAP_BPF, CAP_PERFMON}) {
    __user_cap_data_struct& set = sets[CAP_TO_INDEX(capability)];
    for (std::uint32_t* mask : {&set.effective, &set.permitted, &set.inheritable})
      *mask &= ~CAP_TO_MASK(capability);
    // Otherwise root regains them in a restart, on which the kernel cancels the signal for a parent's death.
    prctl(PR_CAPBSET_DROP, capability);
  }
  syscall(SYS_capset, &header, sets.data());
}

}  // namespace

const Result<int>& ack_filter() {
  static const Result<int> program = [] {
    const std::optional<int> inherited = inherited_program();
    Result<int> loaded = load_program();
    give_up_capabilities();
    if (inherited && !loaded) return Result<int>(*inherited);
    if (inherited) close(*inherited);
    if (loaded) setenv(kInheritedVariable, std::to_string(*loaded).c_str(), 1);
    return loaded;
  }();
  return program;
}

}  // namespace tidewave::net
