#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "node/server_node.h"
#include "rows/heap_memory.h"
#include "unit/ring/test_maps.h"
#include "unit/session/fake_transport.h"
#include "unit/wire/request_builder.h"

namespace chainps {

/// Discards all bytes, and completes each sync in the next loop iteration.
class DiscardingFileSystem final : public FileSystem {
 public:
  using Callback = std::function<void(const Status&)>;
  using ListCallback = std::function<void(const Status&, std::vector<std::string>)>;

  explicit DiscardingFileSystem(Transport& transport) : transport_(transport), replaced_file_(transport) {}

  std::unique_ptr<OutputFile> create_file(const std::string& /*path*/) override {
    return std::make_unique<File>(transport_);
  }
  std::unique_ptr<InputFile> open_file(const std::string& /*path*/) override { std::abort(); }
  void replace_file(const std::string& /*path*/, Buffer /*content*/, Callback callback) override {
    replaced_file_.sync_bytes(std::move(callback));
  }
  void publish_file(const std::string& /*path*/, Buffer /*content*/, Callback /*callback*/) override { std::abort(); }
  void remove_file(const std::string& /*path*/) override {}
  void list_directory(const std::string& /*path*/, ListCallback /*callback*/) override { std::abort(); }

 private:
  class File final : public OutputFile {
   public:
    explicit File(Transport& transport) : timer_(transport, [this] { std::exchange(callback_, {})({}); }) {}

    void append_bytes(Buffer /*bytes*/) override {}
    void sync_bytes(Callback callback) override {
      callback_ = std::move(callback);
      timer_.fire_within(0s);
    }
    [[nodiscard]] size_t get_queued_bytes() const override { return 0; }

   private:
    Callback callback_;
    Timer timer_;
  };

  Transport& transport_;
  File replaced_file_;
};

/// One real server thread. The test plays its manager, its chain neighbours and one client. The only range has the
/// chain s1, s2, s3, and s4 is a spare.
class ScriptedServerTest : public testing::Test {
 protected:
  static constexpr ClientId kClient{1};

  ScriptedServerTest() { map_.cluster_id = ClusterId{1}; }

  RangeConfig& get_range() { return map_.ranges.at(0); }

  void start_server(uint64_t server_number) {
    server_ = ServerId{server_number};
    node_.emplace(transport_, memory_, file_system_,
                  ServerNodeOptions{.info = map_.find_server(server_)->info,
                                    .manager_addresses = {"manager"},
                                    .post_batch = [](uint32_t, const FrameBatch&) {}});
    transport_.advance_time(0s);
    publish_map();
    client_ = transport_.open_connection({"client"}, *node_);
    deliver_frame(client_, encode_message(ClientHello{map_.cluster_id, kClient}));
  }

  /// Delivers map_ as the next version.
  void publish_map() {
    map_.lineage.push_back(to_underlying(++map_.version));
    deliver_frame(transport_.find_connection("manager"), encode_message(MapUpdate{map_}));
  }

  ConnectionId open_link_from(uint64_t server_number) {
    const ConnectionId link = transport_.open_connection({"upstream"}, *node_);
    deliver_frame(link, encode_message(LinkHello{ServerId{server_number}, 0, server_, ++link_generation_}));
    return link;
  }

  /// Accepts the server's connection to its successor, and offers a log that ends at `last_index`.
  ConnectionId accept_link_at(uint64_t server_number, LogIndex last_index = kNoLogIndex) {
    const ConnectionId link = transport_.find_connection(make_server(server_number).address);
    deliver_frame(link, build_message(FrameType::kLogOffer, last_index));
    return link;
  }

  Buffer build_message(FrameType type, LogIndex index) {
    return ChainMessageBuilder{get_range().id, get_range().epoch}.build_message(type, index);
  }

  RequestHeader make_header(Operation operation) {
    return {.range = get_range().id, .operation = operation, .epoch = get_range().epoch, .client = kClient};
  }

  void deliver_frame(ConnectionId connection, Buffer frame) {
    transport_.deliver_frame(connection, std::move(frame));
    transport_.advance_time(0s);
  }

  /// Returns the log indexes of the entries or chain messages of `type` that were sent since the last call.
  std::vector<uint64_t> take_indexes(FrameType type) {
    std::vector<uint64_t> indexes;
    for (const auto& sent : transport_.take_frames(type))
      indexes.push_back(to_underlying(get_header<ChainHeader>(sent.frame).index));
    return indexes;
  }

  std::vector<ReplyCode> take_reply_codes() {
    std::vector<ReplyCode> codes;
    for (const auto& sent : transport_.take_frames(FrameType::kReply)) {
      codes.push_back(get_header<ReplyHeader>(sent.frame).code);
    }
    return codes;
  }

  ClusterMap map_ = create_initial_map(make_servers(3, 1), 1, 3);
  FakeTransport transport_;
  HeapMemory memory_;
  DiscardingFileSystem file_system_{transport_};
  std::optional<ServerNode> node_;
  ServerId server_{};
  ConnectionId client_{};
  uint64_t link_generation_ = 0;
};

}  // namespace chainps
