// An authenticated client sends the input to the only member of a range, which must still answer a pull afterwards.
#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "node/server_node.h"
#include "rows/heap_memory.h"
#include "unit/ring/test_maps.h"
#include "unit/session/fake_transport.h"
#include "unit/wire/request_builder.h"

namespace chainps {
namespace {

constexpr ClientId kClient{1};
constexpr uint32_t kDim = 3;

/// No client request may make a member with the default durability use its disk.
struct ForbiddenFileSystem final : FileSystem {
  using ListCallback = std::function<void(const Status&, std::vector<std::string>)>;

  std::unique_ptr<OutputFile> create_file(const std::string& /*path*/) override { std::abort(); }
  std::unique_ptr<InputFile> open_file(const std::string& /*path*/) override { std::abort(); }
  void replace_file(const std::string& /*path*/, Buffer /*content*/,
                    std::function<void(const Status&)> /*callback*/) override {
    if (has_joined) std::abort();
  }
  void publish_file(const std::string& /*path*/, Buffer /*content*/,
                    std::function<void(const Status&)> /*callback*/) override {
    std::abort();
  }
  void remove_file(const std::string& /*path*/) override { std::abort(); }
  void list_directory(const std::string& /*path*/, ListCallback /*callback*/) override { std::abort(); }

  /// A server writes its ClusterMarker when it joins, before any client request.
  bool has_joined = false;
};

/// Ignores closed connections, as the event loop does. A gateway's group can outlive its connection.
struct ServerTransport final : FakeTransport {
  void send_frame(ConnectionId id, Buffer frame) override {
    if (connections.contains(id)) FakeTransport::send_frame(id, std::move(frame));
  }
  [[nodiscard]] size_t get_queued_bytes(ConnectionId /*id*/) const override { return 0; }
};

const ClusterMap& get_map() {
  static const ClusterMap map = [] {
    ClusterMap initial_map = create_initial_map(make_servers(1), 1, 1);
    initial_map.cluster_id = ClusterId{1};
    initial_map.version = MapVersion{1};
    initial_map.lineage = {1};
    return initial_map;
  }();
  return map;
}

RequestHeader make_header(Operation operation, uint64_t commit_sequence = 0) {
  return {.range = get_map().ranges[0].id,
          .operation = operation,
          .client = kClient,
          .worker = WorkerId{kAnonymousWorkerBit | 1},
          .ballot = {1, kClient},
          .commit = {commit_sequence},
          .sequence = commit_sequence + 1,
          .total_row_count = 2};
}

class Server {
 public:
  Server() {
    transport_.advance_time(0s);
    transport_.deliver_frame(transport_.find_connection("manager"), encode_message(MapUpdate{get_map()}));
    file_system_.has_joined = true;
  }

  /// Reconnects if the server has closed the connection. Returns the replies.
  std::vector<FakeTransport::SentFrame> deliver_frame(const Buffer& frame) {
    if (!transport_.connections.contains(connection_)) {
      connection_ = transport_.open_connection({"client"}, node_);
      transport_.deliver_frame(connection_, encode_message(ClientHello{get_map().cluster_id, kClient}));
    }
    transport_.deliver_frame(connection_, frame);
    transport_.advance_time(kHeartbeatInterval);
    return transport_.take_frames(FrameType::kReply);
  }

  /// Discards the replies that the gateway holds for up to 150 ms while their range groups are incomplete.
  void expire_groups() {
    transport_.advance_time(150ms);
    transport_.take_frames(FrameType::kReply);
  }

 private:
  ServerTransport transport_;
  HeapMemory memory_{16 * kMiB};
  ForbiddenFileSystem file_system_;
  ServerNode node_{transport_, memory_, file_system_, {.info = make_server(1), .manager_addresses = {"manager"}}};
  ConnectionId connection_{};
};

}  // namespace

/// Returns a whole session for each optimizer.
std::vector<FuzzInput> generate_seeds() {
  using enum Operation;
  std::vector<FuzzInput> seeds;
  for (const Optimizer& optimizer :
       {Optimizer::make_sgd(1), Optimizer::make_adagrad(1), Optimizer::make_rowwise_adagrad(1), Optimizer::make_adam(1),
        Optimizer::make_ftrl(1)}) {
    const TableRecord table{kTable, {"table", kDim, optimizer, Initializer::make_normal(0, 1)}};
    seeds.push_back(concatenate_frames({
        encode_frame(make_header(kCreateTable), table),
        encode_frame(make_header(kFence), FenceRequest{1}),
        allocate_frame(make_header(kResolve), 0),
        build_row_request(make_header(kStage), {1, 2}, kDim, 1),
        allocate_frame(make_header(kBarrier), 0),
        build_row_request(make_header(kPull, 1), {2, 3}, kDim),
        encode_frame(make_header(kDigest), RowCursor{kTable}),
        encode_frame(make_header(kListRows), ListRowsRequest{.table = kTable, .max_id_count = 1}),
        allocate_frame(make_header(kListSessions), 0),
        encode_frame(make_header(kDropTable), kTable),
        allocate_frame(make_header(kCloseSession), 0),
        encode_message(MapRequest{}),
    }));
  }
  return seeds;
}

void run_input(std::span<const std::byte> input) {
  Server server;
  for (const Buffer& frame : split_frames(input)) server.deliver_frame(frame);
  server.expire_groups();
  CHAINPS_CHECK(server.deliver_frame(build_row_request(make_header(Operation::kPull), {1, 2}, kDim)).size() == 1);
}

}  // namespace chainps
