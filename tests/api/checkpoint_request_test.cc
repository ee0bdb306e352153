#include "api/cluster_fixture.h"
#include "api/raw_connection.h"
#include "checkpoint/messages.h"
#include "checkpoint/restore_shares.h"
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

TEST_F(CheckpointRequestTest, NoLinkWithTheNameOfACheckpointFileReachesItsTarget) {
  const std::filesystem::path target = get_data_directory() / "link-target";
  const std::string content(kPinFileContent);  // A pin must not reveal an equal content.
  write_file_atomically(target, content, kPrivateFileMode);
  const std::filesystem::path source = get_data_directory() / "link-source";
  const Manifest manifest = save_checkpoint(cluster_file_, source);
  const RangeFile& file = manifest.ranges.front().front();
  const std::string range_name = get_range_file_name(manifest.id, file);
  const std::filesystem::path directory = get_data_directory() / "links";
  create_directory(directory);
  const ServerInfo server = wait_until_healthy().list_reachable_servers().front();
  const auto finish_call = [&](const Buffer& request) {
    FileResponse response;
    while (response.status.is_ok() && !response.is_done) response = call_thread<FileResponse>(server, 0, request);
    return response.status;
  };
  for (const std::string& name : {std::string(kManifestName), range_name, get_pin_file_name(manifest.id)}) {
    create_symlink(target, directory / name);
    const auto response = call_thread<FileResponse>(server, 0, encode_message(ReadFileRequest{directory, name}));
    EXPECT_FALSE(response.status.is_ok());
    EXPECT_TRUE(response.bytes.empty());
  }
  const KeepFileRequest download{directory, range_name, file.byte_count, file.checksum, make_endpoint(server)};
  EXPECT_FALSE(finish_call(encode_message(download)).is_ok());
  EXPECT_FALSE(finish_call(encode_message(PinFileRequest{directory, manifest.id, /*is_pinned=*/true})).is_ok());
  EXPECT_THROW(save_checkpoint(cluster_file_, directory), Error);
  EXPECT_TRUE(finish_call(encode_message(PinFileRequest{directory, manifest.id, /*is_pinned=*/false})).is_ok());
  EXPECT_TRUE(finish_call(encode_message(RemoveCheckpointRequest{directory})).is_ok());
  EXPECT_EQ(read_file(target), content);
}

TEST_F(CheckpointRequestTest, NoRequestListsOrRemovesAnotherDirectory) {
  const std::filesystem::path root = get_data_directory() / "mixed";
  save_checkpoint(cluster_file_, root / "checkpoint");
  create_directory(root / "empty");
  write_file_atomically(root / "other-file", "content", kPrivateFileMode);
  const ServerInfo server = wait_until_healthy().list_reachable_servers().front();
  const auto call_server = [&](const auto& request) {
    return call_thread<FileResponse>(server, 0, encode_message(request));
  };
  call_server(RemoveCheckpointRequest{root / "empty"});
  EXPECT_TRUE(call_server(ListFilesRequest{root}).names.empty());
  std::vector<std::string> paths = call_server(ListFilesRequest{root, /*lists_checkpoints=*/true}).names;
  std::erase_if(paths, [&](const std::string& path) { return !path.starts_with(root.native()); });
  EXPECT_EQ(paths, std::vector{(root / "checkpoint").native()});
  EXPECT_TRUE(exists(root / "empty"));
}

TEST_F(CheckpointRequestTest, NoManifestHasAServerReadAnotherFileAsItsParent) {
  const std::filesystem::path directory = get_data_directory() / "edited";
  Manifest manifest = save_checkpoint(cluster_file_, directory);
  const std::filesystem::path target = get_data_directory() / "named-as-parent";
  write_file_atomically(target, "content of another file", kPrivateFileMode);
  const ServerInfo server = wait_until_healthy().list_reachable_servers().front();
  for (const std::string& location : {target.native(), target.native() + '\0'}) {
    manifest.parent = CheckpointParent{CheckpointId{1}, location};
    const Buffer content = encode_manifest_file(manifest);
    write_file_atomically(directory / kManifestName, {reinterpret_cast<const char*>(content.data()), content.size()},
                          kPrivateFileMode);
    const ShareRequest request{.job_id = location.size(), .location = directory, .checkpoint = manifest.id};
    ShareResponse response;
    while (!response.has_listed_files) response = call_thread<ShareResponse>(server, 0, encode_message(request));
    EXPECT_TRUE(response.held_parts.empty());
    EXPECT_NE(response.file_error.find("needs its parent"), std::string::npos) << response.file_error;
    EXPECT_EQ(response.file_error.find("signature"), std::string::npos) << response.file_error;  // It read no byte.
  }
}

}  // namespace
}  // namespace chainps
