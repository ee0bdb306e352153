#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

// The log of this process, which all its clients share. These functions are thread-safe.
//
// A background thread delivers the messages, so a slow or blocked destination delays no call. Beyond a backlog of
// 1 MiB, messages are dropped and counted.
namespace chainps {

enum class LogLevel : uint8_t {
  kInfo,     // Normal operation.
  kWarning,  // A failure that chainps retries or works around.
  kError,    // A failure that needs an operator.
  kOff,      // No message has this level.
};

/// Receives one message at a time, without control characters. It must not throw.
using LogCallback = std::function<void(LogLevel level, std::string_view message)>;

/// Discards the messages below `level`. The default is kInfo.
void set_log_level(LogLevel level);

/// An empty `callback` restores the default, a timestamped line on standard error. The previous callback may still be
/// running until flush_log() returns true.
void set_log_callback(LogCallback callback);

/// Waits at most 1 s for the messages so far, and returns whether they were delivered. exit() calls it.
bool flush_log();

}  // namespace chainps
