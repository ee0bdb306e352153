#include "chainps/future.h"

#include "client/client_core.h"

namespace chainps {

bool Future::is_ready() const { return core_->is_ready(call_); }

uint64_t Future::get_step() const { return call_->step; }

StatusCode Future::get_failure_code() const { return core_->get_failure_code(call_); }

void Future::wait(Timeout timeout) const { core_->await_call(call_, core_->make_deadline(timeout)); }

void Future::mark_interrupted() const { core_->mark_interrupted(call_); }

void Future::cancel() const { core_->cancel_call(call_, {StatusCode::kCancelled, "the call was cancelled"}); }

}  // namespace chainps
