#include "workload/history.h"

#include <fmt/format.h>
#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include "base/containers.h"

#include "runtime/trace.h"

namespace chainps::simulation {

BOOST_DESCRIBE_ENUM(CallKind, kOpen, kTableRequest, kPush, kPull, kFlush, kSync, kClose, kVerify)

bool was_push_applied(const Call& push) { return contains_value(push.rows.front()->reads.back().pushes, &push); }

std::string describe_call(const Call& call) {
  return fmt::format("{}({} '{}', step {}, {} to {})", boost::describe::enum_to_string(call.kind, "call"),
                     call.worker->address, call.worker->name, call.step, format_time(call.start_time),
                     call.status ? format_time(call.end_time) : "pending");
}

std::string describe_row(const TrackedRow& row) { return fmt::format("row {} of {}", row.id, row.table->spec.name); }

}  // namespace chainps::simulation
