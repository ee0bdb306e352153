// Clients that misbehave or offer too much load harm only themselves.
#include <deque>
#include <fstream>
#include <random>
#include <set>

#include "api/cluster_fixture.h"
#include "api/raw_connection.h"
#include "unit/wire/request_builder.h"

namespace chainps {
namespace {

class RawClientTest : public ClusterTest {
 protected:
  RawClientTest() {
    RawConnection& head = connect_member(0, ClientId{1});
    head.send_bytes(
        encode_frame(make_header(Operation::kCreateTable, ClientId{1}), TableRecord{kTable, {"wide", kMaxDim}}));
    EXPECT_EQ(head.receive_reply_code(), ReplyCode::kOk);
  }

  void TearDown() override {
    client_.push(increment_);
    EXPECT_THAT(pull_counts(client_), testing::Each(1));
    for (const LocalNode& node : cluster_->list_nodes()) EXPECT_TRUE(is_running(node.process)) << node.name;
  }

  const ServerInfo& get_member(size_t index) const { return map_.find_server(range_.members[index])->info; }

  RawConnection& connect_member(size_t index, ClientId client) {
    const ServerInfo& server = get_member(index);
    connections_.emplace_back(cluster_file_, Endpoint{server.address, range_.get_thread_index(server)});
    connections_.back().send_bytes(encode_message(ClientHello{map_.cluster_id, client}));
    connections_.back().receive_frame(FrameType::kMapNotice);
    return connections_.back();
  }

  RequestHeader make_header(Operation operation, ClientId client) const {
    return {.range = range_.id, .operation = operation, .arc = range_.arc, .client = client};
  }

  /// Each row has 256 KiB of values.
  Buffer build_wide_request(Operation operation, ClientId client, size_t row_count, float value = 0) const {
    uint64_t id = 0;
    while (!range_.arc.contains(get_ring_position(kTable, id))) ++id;
    return build_row_request(make_header(operation, client), std::vector(row_count, id), kMaxDim, value);
  }

  const ClusterFile cluster_file_ = ClusterFile::read(cluster_->get_cluster_file_path());
  const ClusterMap map_ = wait_until_healthy().map;
  const RangeConfig& range_ = map_.ranges.front();
  std::deque<RawConnection> connections_;
};

TEST_F(RawClientTest, AMalformedFrameClosesOnlyItsConnection) {
  constexpr FrameType kUnknownType{999};
  for (const FrameHeader header : {FrameHeader{0, FrameType::kRequest},
                                   {12, FrameType::kRequest},
                                   {64, FrameType::kRequest},
                                   {64, FrameType::kMapRequest},
                                   {64, kUnknownType},
                                   {UINT32_MAX - 7, FrameType::kRequest}}) {
    const Buffer bytes = allocate_frame(header.type, 64);
    get_header<FrameHeader>(bytes) = header;
    for (RawConnection* connection : {&connect_member(0, ClientId{2}),
                                      &connections_.emplace_back(cluster_file_, Endpoint{cluster_file_.managers[0]})}) {
      connection->send_bytes(bytes);
      EXPECT_THROW(connection->receive_frame(kUnknownType), ConnectionFailure) << "size " << header.size;
    }
  }
}

TEST_F(RawClientTest, AnOversizedRequestIsRefusedBeforeItsBodyArrives) {
  RawConnection& head = connect_member(0, ClientId{3});
  head.send_bytes(allocate_frame(FrameType::kRequest, kMaxRequestBytes + 1).slice(0, sizeof(FrameHeader)));
  EXPECT_THROW(head.receive_reply_code(), ConnectionFailure);
}

TEST_F(RawClientTest, InvalidRequestsAreRefusedAndATruncatedOneBlocksNobody) {
  const ClientId client{4};
  RawConnection& head = connect_member(0, client);
  std::vector requests{build_wide_request(Operation::kPull, client, 1024),
                       build_wide_request(Operation::kStage, client, 1, NAN)};
  for (std::mt19937 random(1); requests.size() < 100;) {
    requests.push_back(allocate_frame(make_header(static_cast<Operation>(random() % 16), client), 256));
    std::ranges::generate(get_body<RequestHeader>(requests.back()), [&] { return static_cast<std::byte>(random()); });
  }
  for (const Buffer& request : requests) {
    head.send_bytes(request);
    EXPECT_EQ(head.receive_reply_code(), ReplyCode::kInvalidRequest);
  }
  head.send_bytes(requests[1].slice(0, 1000));
}

class OverloadTest : public RawClientTest {
 protected:
  /// Returns the largest growth of a server's resident memory at any time during `action`.
  size_t measure_peak_growth_bytes(const std::function<void()>& action) const {
    std::map<uint32_t, size_t> initial_bytes;
    for (const ServerRecord& server : map_.servers) {
      std::ofstream(fmt::format("/proc/{}/clear_refs", server.info.pid)) << 5;  // Resets the peak.
      initial_bytes[server.info.pid] = read_peak_resident_bytes(server.info.pid);
    }
    action();
    size_t growth_bytes = 0;
    for (const auto& [pid, bytes] : initial_bytes)
      growth_bytes = std::max(bytes + growth_bytes, read_peak_resident_bytes(pid)) - bytes;
    fmt::print("peak growth: {} MiB\n", growth_bytes / kMiB);
    return growth_bytes;
  }

  static size_t read_peak_resident_bytes(uint32_t pid) {
    std::ifstream status(fmt::format("/proc/{}/status", pid));
    status.exceptions(std::ios::failbit);
    for (std::string word; word != "VmHWM:";) status >> word;
    return *std::istream_iterator<size_t>(status) * kKiB;
  }

  /// Sends pulls of 1 MiB each and reads no reply. Without `is_direct`, the replies return through the head.
  RawConnection& send_unread_pulls(ClientId client, size_t pull_count, bool is_direct) {
    if (is_direct) connect_member(2, client);
    RawConnection& head = connect_member(0, client);
    const Buffer pull = build_wide_request(Operation::kPull, client, 4);
    for (size_t index = 0; index < pull_count; ++index) head.send_bytes(pull);
    return head;
  }

  /// Returns once the tail has answered all that was sent on `head`.
  void wait_for_replies(RawConnection& head) {
    head.send_bytes(allocate_frame(make_header(Operation::kBarrier, ClientId{1}), 0));
    EXPECT_EQ(connections_.front().receive_reply_code(), ReplyCode::kOk);
  }
};

TEST_F(OverloadTest, ClientsThatNeverReadShareOneReplyBacklog) {
  const auto pull_200_gib = [&] {
    for (uint64_t client = 100; client < 200; ++client)
      wait_for_replies(send_unread_pulls(ClientId{client}, 2048, true));
  };
  EXPECT_LT(measure_peak_growth_bytes(pull_200_gib), 768 * kMiB);
}

TEST_F(OverloadTest, ManyUnreadRepliesStayBelowTheCeilingAndBlockNoReader) {
  const auto pull_4_gib = [&] {
    for (uint64_t client = 1000; client < 1300; ++client) {
      connect_member(2, ClientId{client});
      RawConnection& head = connect_member(0, ClientId{client});
      for (int count = 0; count < 4; ++count)
        head.send_bytes(build_wide_request(Operation::kPull, ClientId{client}, 15));
      wait_for_replies(head);
    }
  };
  EXPECT_LT(measure_peak_growth_bytes(pull_4_gib), 2 * kMemoryLimitBytes);
  const Table table = create_table("-wide", kMaxDim);
  EXPECT_THAT(pull_rows(client_, table, make_ids(64)), testing::Each(0));
}

TEST_F(OverloadTest, ManyPartialRequestsStayBelowTheCeilingAndBlockNoWriter) {
  const auto send_900_mib = [&] {
    for (uint64_t client = 2000; client < 2300; ++client) {
      const Buffer request = build_wide_request(Operation::kStage, ClientId{client}, 15);
      connect_member(0, ClientId{client}).send_bytes(request.slice(0, 3 * kMiB));
    }
  };
  EXPECT_LT(measure_peak_growth_bytes(send_900_mib), kMemoryLimitBytes);
  const Table table = create_table("-wide", kMaxDim);
  const std::vector<uint64_t> ids = make_ids(64);
  client_.push({{table, ids, std::vector<float>(ids.size() * kMaxDim, -1)}});
  EXPECT_THAT(pull_rows(client_, table, ids), testing::Each(1));
}

TEST_F(OverloadTest, FusedReadsOfAClientWithABacklogAreAnsweredWithRetry) {
  constexpr size_t kRequestCount = 256;
  RequestHeader session = make_header(Operation::kFence, ClientId{1});
  session.worker = WorkerId{7};
  session.ballot = {.round = UINT32_MAX};  // Above the rounds of sessions that earlier tests closed.
  connections_.front().send_bytes(encode_frame(session, FenceRequest{.owner = 1}));
  ASSERT_EQ(connections_.front().receive_reply_code(), ReplyCode::kOk);
  session.operation = Operation::kResolve;
  connections_.front().send_bytes(allocate_frame(session, 0));
  ASSERT_EQ(connections_.front().receive_reply_code(), ReplyCode::kOk);

  for (const bool is_direct : {true, false}) {
    const ClientId client{is_direct ? 7U : 8U};
    const Buffer request = build_wide_request(Operation::kPull, client, 4);
    auto& header = get_header<RequestHeader>(request);
    header.operation = Operation::kStage;
    header.worker = session.worker;
    header.ballot = session.ballot;
    header.sequence = 1;
    RawConnection& head = connect_member(0, client);
    RawConnection& reply_connection = is_direct ? connect_member(2, client) : head;
    for (size_t index = 0; index < kRequestCount; ++index) head.send_bytes(request);
    wait_for_replies(head);

    std::set<ReplyCode> codes;
    for (size_t index = 0; index < kRequestCount; ++index) codes.insert(reply_connection.receive_reply_code());
    EXPECT_THAT(codes, testing::ElementsAre(ReplyCode::kOk, ReplyCode::kRetry)) << "is_direct " << is_direct;
  }
}

TEST_F(OverloadTest, AClientThatNeverReadsIsFinallyDisconnected) {
  const auto pull_until_disconnected = [&] {
    RawConnection& head = send_unread_pulls(ClientId{5}, 1'000'000, false);
    EXPECT_THROW(while (true) head.receive_reply_code(), ConnectionFailure);
  };
  EXPECT_LT(measure_peak_growth_bytes(pull_until_disconnected), 512 * kMiB);
}

TEST_F(OverloadTest, AHeadWhoseSuccessorsHaveStoppedAnswersRetry) {
  const auto push_2_gib = [&] {
    RawConnection& head = connect_member(0, ClientId{6});
    const Buffer fragment = build_wide_request(Operation::kStage, ClientId{6}, 4);
    for (const size_t position : {1, 2}) pause_node(cluster_->get_node(get_member(position).name));
    for (int index = 0; index < 2048; ++index) {
      // Distinct fragments, because a repeat replaces the one that waits, and shares its reply.
      auto& header = get_header<RequestHeader>(fragment);
      header.request_id = header.fragment_index = index;
      head.send_bytes(fragment);
    }
    for (int index = 0; index < 2048; ++index)
      ASSERT_THAT(head.receive_reply_code(), testing::AnyOf(ReplyCode::kRetry, ReplyCode::kSendFragment));
  };
  EXPECT_LT(measure_peak_growth_bytes(push_2_gib), 512 * kMiB);
  for (const size_t position : {1, 2}) cluster_->resume_node(get_member(position).name);
}

// The clients submit without waiting, so only backpressure limits the offered load.
TEST_F(OverloadTest, UnthrottledWorkersLoseNoPush) {
  constexpr int kClientCount = 16;
  constexpr int kPushCount = 500;
  const Table table = create_table("-wide", 512);
  const std::vector<float> gradients(ids_.size() * 512, -1);
  const auto push_1600_mib = [&] {
    std::vector<std::jthread> threads;
    std::generate_n(std::back_inserter(threads), kClientCount, [&] {
      return std::jthread([&] {
        Client client = connect_client({.max_pending_bytes = 32 * kMiB});
        for (int index = 0; index < kPushCount; ++index) client.push_async({{table, ids_, gradients}});
        client.close();
      });
    });
  };
  EXPECT_LT(measure_peak_growth_bytes(push_1600_mib), 512 * kMiB);
  EXPECT_THAT(pull_rows(client_, table, ids_), testing::Each(kClientCount * kPushCount));
}

}  // namespace
}  // namespace chainps
