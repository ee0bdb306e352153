#pragma once

#include <future>
#include <memory>

#include "base/error.h"
#include "net/event_loop.h"

namespace chainps {

/// Returns the result of `query`, which runs on the thread of `loop`, so that counters need no synchronization.
/// Throws kTimeout if the loop is blocked; `query` may then still run later.
template <class Query>
auto query_loop(EventLoop& loop, Query query) {
  constexpr Duration kTimeout = 2s;
  const auto task = std::make_shared<std::packaged_task<decltype(query())()>>(std::move(query));
  auto result = task->get_future();
  loop.post([task] { (*task)(); });
  if (result.wait_for(kTimeout) == std::future_status::ready) return result.get();
  throw_error(StatusCode::kTimeout, "an event loop did not answer within {} s", kTimeout / 1s);
}

}  // namespace chainps
