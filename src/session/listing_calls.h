#pragma once

#include <map>
#include <vector>

#include "session/range_call.h"
#include "wire/listing_messages.h"

// Calls that enumerate the state of all ranges. Each writes to a result that must outlive it.
namespace chainps {

/// Adds the number of a table's stored rows to `row_count`.
class CountRowsCall final : public RangeCall {
 public:
  CountRowsCall(Router& router, Completion completion, TableId table, uint64_t& row_count)
      : RangeCall(router, std::move(completion)), table_(table), row_count_(row_count) {}

 private:
  void send_requests() override;
  void handle_success(const Reply& reply) override;

  TableId table_;
  uint64_t& row_count_;
};

/// Appends the id of each row that is stored throughout the call, and of some that are stored for a part of it.
class ListIdsCall final : public RangeCall {
 public:
  ListIdsCall(Router& router, Completion completion, TableId table, std::vector<uint64_t>& ids,
              uint32_t ids_per_request = kMaxListedIdCount)
      : RangeCall(router, std::move(completion)), table_(table), ids_(ids), ids_per_request_(ids_per_request) {}

 private:
  void send_requests() override { request_ids({}, 0); }
  void handle_success(const Reply& reply) override;
  void request_ids(const Arc& arc, RingPosition first_position);

  TableId table_;
  std::vector<uint64_t>& ids_;
  uint32_t ids_per_request_;
};

/// Collects the highest committed step that any range knows of each worker.
class ListSessionsCall final : public RangeCall {
 public:
  ListSessionsCall(Router& router, Completion completion, std::map<WorkerId, uint64_t>& last_steps)
      : RangeCall(router, std::move(completion)), last_steps_(last_steps) {}

 private:
  void send_requests() override;
  void handle_success(const Reply& reply) override;

  std::map<WorkerId, uint64_t>& last_steps_;
};

/// Collects the highest step of each worker that a range still records for each table.
class ListAnonymousPushesCall final : public RangeCall {
 public:
  using Steps = std::map<std::pair<TableId, WorkerId>, uint64_t>;

  ListAnonymousPushesCall(Router& router, Completion completion, Steps& steps)
      : RangeCall(router, std::move(completion)), steps_(steps) {}

 private:
  void send_requests() override;
  void handle_success(const Reply& reply) override;

  Steps& steps_;
};

}  // namespace chainps
