#pragma once

namespace chainps {

/// While one exists, fork() in other threads waits. OpenSSL has no fork handlers for its locks, so a child would
/// inherit them locked from a thread that it lacks. Every call of a client into OpenSSL that can lock needs one.
/// They may nest. Their thread must not block or fork.
class ForkBlocker {
 public:
  ForkBlocker();
  ~ForkBlocker();
  ForkBlocker(const ForkBlocker&) = delete;
  ForkBlocker& operator=(const ForkBlocker&) = delete;
};

}  // namespace chainps
