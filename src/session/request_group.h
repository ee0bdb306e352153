#pragma once

#include <cstdint>
#include <span>

#include "base/time.h"
#include "wire/request.h"

namespace chainps {

class Router;

/// The outcome of one request, once the router has dealt with everything that a retry can fix.
struct Reply {
  /// A refusal is kConflict (stale ballot), kSuperseded, kNotFound (no session, or a dropped table),
  /// kResourceExhausted or kInvalidArgument. A lost range is kDataLoss.
  Status status;
  Arc arc;  // Of the range that answered.
  uint64_t tag = 0;
  LogIndex index{};
  std::span<const std::byte> body;  // Well formed for the operation and the status. A pull's has no padding.
  const Buffer* frame = nullptr;    // After a success, it holds `body`. A copy of it keeps those bytes valid.
};

/// Returns a request without a body. The default arc is the whole ring.
inline Buffer make_request(const RequestHeader& header) { return allocate_frame(header, 0); }

/// Requests that are awaited and cancelled together. The router must outlive it.
class RequestGroup {
 public:
  explicit RequestGroup(Router& router) : router_(router) {}
  virtual ~RequestGroup() { cancel_requests(); }
  RequestGroup(const RequestGroup&) = delete;
  RequestGroup& operator=(const RequestGroup&) = delete;

  /// Sends `request` after `delay` to every range in its arc (if it has rows, to those that hold one), each of which
  /// produces a reply with `tag`. The router fills in the addressing.
  void send_request(Buffer request, uint64_t tag = 0, Duration delay = {});
  /// Stops the retries, and discards the replies that still arrive.
  void cancel_requests();
  [[nodiscard]] bool has_pending_requests() const { return pending_count_ > 0; }
  [[nodiscard]] size_t get_pending_count() const { return pending_count_; }

 protected:
  [[nodiscard]] Router& get_router() const { return router_; }

 private:
  friend class RequestTable;
  friend class Router;

  /// May destroy the group. Never called from inside send_request(). Every member answers a kDigest request, so that
  /// stays pending until it is cancelled.
  virtual void handle_reply(const Reply& reply) = 0;

  Router& router_;
  size_t pending_count_ = 0;
};

}  // namespace chainps
