// Lets the log file of a node under `tidewave up` be rotated by renaming it.
#pragma once

namespace tidewave {

// In the environment: the file that standard output and error go to.
inline constexpr const char* kLogFileVariable = "TIDEWAVE_LOG_FILE";

// Sends both to the file that has that name now. Without the variable, or on a failure, they stay as they
// are.
void reopen_log_file();

}  // namespace tidewave
