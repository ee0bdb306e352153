#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <utility>

namespace chainps {

enum class StatusCode : uint32_t {
  kOk = 0,
  kInvalidArgument,    // The call was refused and changed nothing.
  kNotFound,           // The named table, server or file does not exist.
  kConflict,           // A definition or a step contradicts an existing one.
  kResourceExhausted,  // A server is at its memory limit. An atomic push changed no row.
  kTimeout,            // The outcome is not known yet.
  kUnavailable,        // Transient: the same request may succeed later.
  kSuperseded,         // A newer process has opened this worker id, or an anonymous session has expired.
  kWrongCluster,       // The peer belongs to another cluster id.
  kUnauthenticated,
  kDataLoss,  // A range is lost, or a file is corrupt.
  kClosed,    // The client is closed.
  kIoError,
  kCancelled,
};

/// The outcome of an operation: kOk, or an error code with a message that names the cause.
struct Status {
  StatusCode code = StatusCode::kOk;
  std::string message;

  [[nodiscard]] bool is_ok() const { return code == StatusCode::kOk; }
};

/// A failed Status as an exception. Blocking calls throw it; callbacks receive the Status.
class Error : public std::runtime_error {
 public:
  Error(StatusCode code, const std::string& message) : std::runtime_error(message), code_(code) {}
  explicit Error(const Status& status) : Error(status.code, status.message) {}

  [[nodiscard]] StatusCode get_code() const { return code_; }
  [[nodiscard]] Status get_status() const { return {code_, what()}; }

 private:
  StatusCode code_;
};

inline void throw_if_error(const Status& status) {
  if (!status.is_ok()) throw Error(status);
}

}  // namespace chainps
