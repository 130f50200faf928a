// What a packager's request says about who sent it and what it holds.
#pragma once

#include <optional>
#include <string>

#include "base/digest.h"
#include "base/http.h"
#include "base/result.h"
#include "ingest/request.h"
#include "ingest/settings.h"

namespace tidewave::ingest {

// A bearer token, or the password of Basic authentication.
std::optional<std::string> credential_of(const http::Request& request);

bool may_publish(std::string_view credential, std::string_view channel, const Settings& settings);
bool may_publish(const Digest& key, std::string_view channel, const Settings& settings);

// Call before each submission of an upload's fact. Checks its key again, and makes the fact rest on the
// channel's stored settings of now. False if those, or a reload, have shut its sender out.
bool renew_admission(IngestRequest& fact, std::string_view credential, const Settings& settings,
                     const timeline::StoredSettings& stored);

// Checks Content-Digest and Repr-Digest, where the request has them. `sha256` is its body's.
Result<> check_digests(const http::Request& request, const Digest& sha256);

}  // namespace tidewave::ingest
