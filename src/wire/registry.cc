#include "wire/registry.h"

#include <algorithm>
#include <span>

#include "base/hash.h"
#include "wire/codec.h"

namespace chainps {

bool Registry::has_prefix(const RegistryVersion& version) const {
  return version.change_count <= changes_.size() && prefix_digests_[version.change_count] == version.change_digest;
}

std::vector<Buffer> Registry::encode_updates(const RegistryVersion& known, ClusterId cluster_id) const {
  constexpr size_t kMaxChangesPerFrame = 1024;
  std::vector<Buffer> frames;
  if (known.highest_owner < highest_owner_)
    frames.push_back(encode_message(RegistryUpdate{highest_owner_, {}, cluster_id}));
  for (auto missing = std::span(changes_).subspan(has_prefix(known) ? known.change_count : 0); !missing.empty();) {
    const auto part = missing.first(std::min(kMaxChangesPerFrame, missing.size()));
    frames.push_back(encode_message(RegistryUpdate{.changes = {part.begin(), part.end()}, .cluster_id = cluster_id}));
    missing = missing.subspan(part.size());
  }
  return frames;
}

void Registry::apply_update(const RegistryUpdate& update) {
  highest_owner_ = std::max(highest_owner_, update.highest_owner);
  for (const CatalogChange& change : update.changes) {
    if (!keys_.insert(change.get_key()).second) continue;
    changes_.push_back(change);
    prefix_digests_.push_back(prefix_digests_.back() + mix_bits(change.get_key()));
  }
}

}  // namespace chainps
