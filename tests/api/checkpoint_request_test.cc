#include "api/cluster_fixture.h"
#include "api/raw_connection.h"
#include "checkpoint/messages.h"
#include "checkpoint_tools/directory.h"
#include "checkpoint_tools/save.h"
#include "os/file.h"

namespace chainps {
namespace {

class CheckpointRequestTest : public ClusterTest {
 protected:
  template <class Response>
  Response call_thread(const ServerInfo& server, uint32_t thread_index, const Buffer& request) {
    RawConnection connection(cluster_file_, make_endpoint(server, thread_index));
    connection.send_bytes(request);
    return decode_message<Response>(connection.receive_frame(Response::kType)).value();
  }

  const ClusterFile cluster_file_ = ClusterFile::read(cluster_->get_cluster_file_path());
};

TEST_F(CheckpointRequestTest, ALateFirstRequestHidesNoPushFromAnIncrement) {
  const std::filesystem::path directory = get_data_directory();
  client_.push(increment_);
  const CheckpointId parent = save_checkpoint(cluster_file_, directory / "parent").id;
  client_.push(increment_);
  save_checkpoint(cluster_file_, directory / "other");  // It advances the write time.
  for (const ServerRecord& server : wait_until_healthy().map.servers) {
    const CheckpointRequest request{parent, server.info.id, CheckpointPhase::kScan, directory / "parent"};
    for (uint32_t thread_index = 0; server.is_available() && thread_index < server.info.thread_count; ++thread_index)
      call_thread<CheckpointResponse>(server.info, thread_index, encode_message(request));
  }
  save_checkpoint(cluster_file_, directory / "increment", kCheckpointTimeout, {}, {},
                  CheckpointParent{parent, directory / "parent"});

  const CheckpointDirectory checkpoint(directory / "increment");
  std::vector<float> counts;
  for (size_t index = 0; index < checkpoint.get_manifest().ranges.size(); ++index) {
    checkpoint.open_range(index).read_rows([&](const TableRecord& table, std::span<const std::byte> records) {
      constexpr size_t kRecordBytes = sizeof(uint64_t) + kDim * sizeof(float);
      for (; table.spec.name == name_ && !records.empty(); records = records.subspan(kRecordBytes))
        std::memcpy(&counts.emplace_back(), &records[sizeof(uint64_t)], sizeof(float));
    });
  }
  EXPECT_EQ(counts, std::vector<float>(ids_.size(), 2));
}

TEST_F(CheckpointRequestTest, NoRequestReachesAFileOutsideACheckpoint) {
  const std::filesystem::path path = get_data_directory() / "other-file";
  write_file_atomically(path, "content", kPrivateFileMode);
  const std::string truncated_path = path.native() + '\0';
  const ServerInfo server = wait_until_healthy().list_reachable_servers().front();
  for (const Buffer& request : {
           encode_message(RemoveCheckpointRequest{truncated_path}),
           encode_message(PinFileRequest{truncated_path, CheckpointId{1}, /*is_pinned=*/true}),
           encode_message(ReadFileRequest{truncated_path, std::string(kManifestName)}),
           encode_message(ReadFileRequest{path.parent_path(), path.filename()}),
           encode_message(ReadFileRequest{path.parent_path(), "range-1/../other-file/.chainps"}),
           encode_message(KeepFileRequest{path.parent_path(), path.filename()}),
       }) {
    EXPECT_EQ(call_thread<FileResponse>(server, 0, request).status.code, StatusCode::kInvalidArgument);
  }
  const CheckpointRequest request{CheckpointId{1}, server.id, CheckpointPhase::kScan, truncated_path};
  EXPECT_EQ(call_thread<CheckpointResponse>(server, 0, encode_message(request)).status.code,
            StatusCode::kInvalidArgument);
  call_thread<FileResponse>(server, 0, encode_message(RemoveCheckpointRequest{path}));
  call_thread<FileResponse>(server, 0, encode_message(RemoveCheckpointRequest{path.parent_path()}));
  EXPECT_EQ(read_file(path), "content");
}

}  // namespace
}  // namespace chainps
