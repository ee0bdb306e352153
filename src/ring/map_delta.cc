#include "ring/map_delta.h"

#include <boost/pfr/core.hpp>

#include <algorithm>
#include <utility>

namespace chainps {
namespace {

using ElementAges = std::vector<uint8_t>;

ServerId get_element_key(const ServerRecord& record) { return record.info.id; }
RangeId get_element_key(const RangeConfig& range) { return range.id; }
ServerId get_element_key(ServerId server) { return server; }

/// Returns elements.size() if none has the key of `element`. Lists keep their order, so the search starts at `hint`.
template <class Element>
size_t find_element_index(const std::vector<Element>& elements, const Element& element, size_t hint) {
  for (size_t offset = 0; offset < elements.size(); ++offset) {
    const size_t index = (hint + offset) % elements.size();
    if (get_element_key(elements[index]) == get_element_key(element)) return index;
  }
  return elements.size();
}

// Invariant: an element counts as unchanged only if it also follows the same key. A delta then needs no positions,
// although insertions and removals shift them: see merge_elements().
template <class Element>
ElementAges compute_ages(const std::vector<Element>& previous, const ElementAges& previous_ages,
                         const std::vector<Element>& next) {
  ElementAges ages(next.size());
  size_t expected_index = 0;  // In `previous`, behind the predecessor of the element.
  for (size_t index = 0; index < next.size(); ++index) {
    if (expected_index < previous.size() && previous[expected_index] == next[index])
      ages[index] = std::min(UINT8_MAX, 1 + (previous_ages.empty() ? 0 : previous_ages[expected_index]));
    expected_index = find_element_index(previous, next[index], expected_index) + 1;
  }
  return ages;
}

template <class Element>
std::vector<Element> select_changes(const std::vector<Element>& elements, const ElementAges& ages, uint64_t distance) {
  std::vector<Element> changes;
  for (size_t index = 0; index < elements.size(); ++index) {
    if (ages[index] < distance) changes.push_back(elements[index]);
  }
  return changes;
}

template <class Element>
bool merge_elements(const std::vector<Element>& current, std::vector<Element>& changes, const ElementAges& ages,
                    uint64_t distance, std::vector<Element>& merged) {
  const size_t change_count = std::ranges::count_if(ages, [&](uint8_t age) { return age < distance; });
  if (change_count != changes.size() || ages.size() - change_count > current.size()) return false;
  merged.resize(ages.size());
  auto change = changes.begin();
  size_t source_index = 0;
  for (size_t index = 0; index < ages.size(); ++index) {
    if (ages[index] < distance) {
      merged[index] = std::move(*change++);
      continue;
    }
    if (index > 0 && ages[index - 1] < distance)
      source_index = find_element_index(current, merged[index - 1], source_index) + 1;
    if (source_index >= current.size()) return false;
    merged[index] = current[source_index++];
  }
  return true;
}

bool has_current_ages(const ClusterMap& map) {
  return map.ages.version == map.version && map.ages.servers.size() == map.servers.size() &&
         map.ages.ranges.size() == map.ranges.size() && map.ages.ring.size() == map.ring.size();
}

}  // namespace

void record_map_ages(const ClusterMap& previous, ClusterMap& next) {
  // After a gap in the versions, the lineage ends and no delta reaches across, whatever the ages say.
  const MapAges previous_ages = has_current_ages(previous) ? previous.ages : MapAges{};
  next.ages = {next.version, compute_ages(previous.servers, previous_ages.servers, next.servers),
               compute_ages(previous.ranges, previous_ages.ranges, next.ranges),
               compute_ages(previous.ring, previous_ages.ring, next.ring)};
}

bool has_map_delta(const ClusterMap& map, MapVersion base_version) {
  return base_version != kNoMapVersion && base_version < map.version &&
         map.version - base_version < std::min<size_t>(map.lineage.size(), UINT8_MAX) && has_current_ages(map);
}

ClusterMap make_map_delta(const ClusterMap& map, MapVersion base_version) {
  const uint64_t distance = map.version - base_version;
  ClusterMap delta;
  // A copy of the whole map would cost more than all the rest of a small delta.
  boost::pfr::for_each_field(delta, [&](auto& field, auto field_index) {
    const auto& source = boost::pfr::get<field_index>(map);
    const void* address = &source;
    if (address != &map.servers && address != &map.ranges) field = source;
  });
  delta.servers = select_changes(map.servers, map.ages.servers, distance);
  delta.ranges = select_changes(map.ranges, map.ages.ranges, distance);
  delta.ring = select_changes(map.ring, map.ages.ring, distance);
  return delta;
}

bool apply_map_delta(const ClusterMap& current, ClusterMap delta, MapVersion base_version, ClusterMap& next) {
  if (delta.cluster_id != current.cluster_id || current.version < base_version || current.version >= delta.version)
    return false;
  // After a rollback of etcd, a version may name two maps. Only the lineage tells them apart.
  const uint64_t lineage_distance = delta.version - current.version;
  if (current.lineage.empty() || lineage_distance >= delta.lineage.size() ||
      delta.lineage[delta.lineage.size() - 1 - lineage_distance] != current.lineage.back())
    return false;
  const uint64_t distance = delta.version - base_version;
  if (!merge_elements(current.servers, delta.servers, delta.ages.servers, distance, next.servers) ||
      !merge_elements(current.ranges, delta.ranges, delta.ages.ranges, distance, next.ranges) ||
      !merge_elements(current.ring, delta.ring, delta.ages.ring, distance, next.ring))
    return false;
  delta.servers = std::move(next.servers);
  delta.ranges = std::move(next.ranges);
  delta.ring = std::move(next.ring);
  next = std::move(delta);
  return true;
}

}  // namespace chainps
