#pragma once

#include <map>
#include <vector>

#include "chain/joiner_log.h"
#include "chain/role.h"

// The two roles of a rebuild epoch. Having adopted it, the sources echo nothing in older epochs, so no old chain can
// acknowledge an entry that their logs lack.
namespace chainps {

/// Serves its joiner log to the target, one segment per request.
class RebuildSource final : public Role {
 public:
  RebuildSource(const ServerContext& server, const RangeConfig& config, ServerId target, const JoinerLog& joiner_log);

  void handle_link_frame(Link& link, Buffer frame) override;
  [[nodiscard]] ReplicaPhase get_phase() const override { return ReplicaPhase::kIdle; }
  [[nodiscard]] RangeLog* get_log() const override { return nullptr; }
  std::unique_ptr<RangeLog> release_log() override { return nullptr; }

 private:
  RangeEpoch messages_;
  const JoinerLog& joiner_log_;
  std::shared_ptr<Link> target_;
};

/// Extends a standby with the sources' logs. At each index, the entry received in the latest epoch wins.
class RebuildTarget final : public Role {
 public:
  /// `standby` stays unchanged until release_log(), because the rebuild may be abandoned.
  RebuildTarget(const ServerContext& server, const RangeConfig& config, const std::vector<ServerId>& sources,
                std::unique_ptr<RangeLog>& standby, const JoinerLog& joiner_log);

  void handle_link_open(Link& link) override;
  void handle_link_frame(Link& link, Buffer frame) override;
  [[nodiscard]] ReplicaPhase get_phase() const override;
  [[nodiscard]] RangeLog* get_log() const override { return standby_.get(); }
  std::unique_ptr<RangeLog> release_log() override;

 private:
  struct Source {
    ServerId server{};
    std::shared_ptr<Link> link;
    uint64_t next_segment_number = 0;
    bool is_finished = false;
  };

  void request_segment(const Source& source);
  void merge_segment(const Buffer& segment);

  const ServerContext& server_;
  RangeEpoch messages_;
  Epoch eviction_epoch_;
  std::unique_ptr<RangeLog>& standby_;
  std::vector<Source> sources_;
  std::map<LogIndex, Buffer> entries_;  // After the standby's applied index.
};

}  // namespace chainps
