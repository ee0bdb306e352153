#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <vector>

#include "session/route_table.h"

namespace chainps {

/// Orders the overlapping pulls of one session.
///
/// Invariant: the pulls of a table complete in the order in which they began, and none returns a range's rows from an
/// earlier log index than one before it. A loop that prefetches reads them in that order, and must not see a row go
/// backward. Requests usually reach a head in the order of sending, but a gateway, a retry or a failover can reorder
/// them. So each pull compares the indexes once it is the first, and reads again if it has overtaken another.
class PullOrder {
 public:
  class Entry;
  using Tables = boost::container::small_vector<TableId, 4>;

  /// The pulls of one table. It exists while it has entries: PendingRequest::minimum_index orders a later pull.
  struct Queue {
    std::list<Entry*> entries;
    boost::container::flat_map<Arc, LogIndex> returned_indexes;  // The highest of the completed pulls.
  };

  /// One pull's position in the order.
  class Entry {
   public:
    /// `resume` is called when a wait may have ended, and may destroy the entry. The pulls that begin during a blocking
    /// one belong to other threads, so it enters only the queues that exist.
    Entry(PullOrder& order, const Tables& tables, bool is_blocking, std::function<void()> resume);
    ~Entry();
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

    /// Whether its reads may travel with a push that is submitted now, without overtaking those of an earlier pull.
    [[nodiscard]] bool may_fuse() const;
    /// All of its reads travel with a push.
    void mark_fused() { state_ = State::kFused; }
    /// Whether it may send requests. It must not while it is outdated.
    [[nodiscard]] bool may_send() const;
    void mark_sent();
    void record_read(const Arc& arc, LogIndex index);

    /// Call it once all requests are answered. Returns whether the pull may complete. It may instead become outdated.
    bool try_confirm(const RouteTable& routes);
    /// If it is outdated and the first, forgets its reads and returns true. No request may be pending.
    bool try_restart();

   private:
    friend class PullOrder;

    enum class State : uint8_t { kUnsent, kFused, kSent, kOutdated };

    struct Position {
      std::map<TableId, Queue>::iterator queue;
      std::list<Entry*>::iterator entry;
    };

    /// Whether `predicate` holds for the state of the preceding entry in each queue.
    template <class Predicate>
    [[nodiscard]] bool check_predecessors(const Predicate& predicate) const;
    [[nodiscard]] bool is_first() const;
    [[nodiscard]] bool has_overtaken(const Queue& queue, const RouteTable& routes) const;
    void wake_successors();

    PullOrder& order_;
    std::function<void()> resume_;
    boost::container::small_vector<Position, 4> positions_;
    std::vector<std::pair<Arc, LogIndex>> reads_;
    State state_ = State::kUnsent;
    bool is_woken_ = false;
  };

  explicit PullOrder(Transport& transport) : timer_(transport, [this] { resume_entries(); }) {}

 private:
  void resume_entries();

  std::map<TableId, Queue> queues_;
  std::deque<Entry*> woken_entries_;
  Timer timer_;
};

}  // namespace chainps
