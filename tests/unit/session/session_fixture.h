#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>

#include "session/session.h"
#include "unit/session/fake_transport.h"

namespace chainps {

/// Returns equal arcs on the servers "s0", "s1" and "s2". `range_count` is a power of two, and doubling it splits
/// every range. The lower half of the ring has the chain s0, s1, s2 and the upper half s1, s2, s0.
inline ClusterMap make_test_map(uint32_t range_count = 2) {
  ClusterMap map{.cluster_id = ClusterId{7}, .version = MapVersion{range_count}};
  map.lineage.assign(range_count, 1);
  for (uint64_t index = 0; index < 3; ++index) {
    map.servers.push_back({{.id = ServerId{index + 1}, .address = "s" + std::to_string(index)}});
  }
  const uint64_t width = UINT64_MAX / range_count + 1;
  for (uint32_t index = 0; index < range_count; ++index) {
    RangeConfig range{RangeId{index}, {index * width, index * width + width - 1}, Epoch{range_count}};
    for (uint64_t offset = 0; offset < 3; ++offset) {
      range.members.push_back(ServerId{(2 * index / range_count + offset) % 3 + 1});
    }
    map.ranges.push_back(range);
  }
  return map;
}

/// Scripts the servers' side of an exchange.
class ScriptedTest : public testing::Test {
 protected:
  struct Request : FakeTransport::SentFrame {
    RequestHeader header;
  };

  /// Returns the requests sent since the last call, and throws unless they are `count` requests of `operation`.
  std::vector<Request> take_requests(Operation operation, size_t count) {
    std::vector<Request> requests;
    for (const auto& sent : transport_.take_frames(FrameType::kRequest)) {
      requests.push_back({sent, get_header<RequestHeader>(sent.frame)});
      EXPECT_EQ(requests.back().header.operation, operation);
      EXPECT_EQ(validate_request(sent.frame).message, "");
    }
    if (requests.size() != count) {
      throw std::logic_error("expected " + std::to_string(count) + " requests, got " + std::to_string(requests.size()));
    }
    return requests;
  }
  Request take_request(Operation operation) { return take_requests(operation, 1)[0]; }
  void expect_no_request() { EXPECT_EQ(transport_.take_frames(FrameType::kRequest).size(), 0U); }

  CommitNotice take_commit_notice() {
    const auto frames = transport_.take_frames(FrameType::kCommitNotice);
    EXPECT_EQ(frames.size(), 1U);
    return decode_message<CommitNotice>(frames.at(0).frame).value();
  }

  struct EmptyBody {};

  template <class Body = EmptyBody>
  void send_reply(const Request& request, ReplyCode code = ReplyCode::kOk, const Body& body = {}) {
    ReplyHeader header = make_reply_header(request.header, code);
    header.index = log_index_;
    header.client_count = client_count_;
    transport_.deliver_frame(request.connection, encode_frame(header, body));
  }

  template <class Body = EmptyBody>
  std::vector<Request> answer_requests(Operation operation, size_t count, const Body& body = {}) {
    std::vector<Request> requests = take_requests(operation, count);
    for (const Request& request : requests) send_reply(request, ReplyCode::kOk, body);
    return requests;
  }

  void answer_open_request(OwnerNumber owner) {
    const auto sent = transport_.take_frames(FrameType::kOpenSessionRequest).at(0);
    const uint64_t call_id = decode_message<OpenSessionRequest>(sent.frame)->call_id;
    transport_.deliver_frame(sent.connection, encode_message(OpenSessionResponse{call_id, {}, owner, map_}));
  }

  template <class Message>
  void send_message(const std::string& address, const Message& message) {
    transport_.deliver_frame(transport_.find_connection(address), encode_message(message));
  }

  /// Gives the first range a new epoch in a new version of map_.
  RangeConfig& advance_epoch() {
    ++map_.version;
    map_.lineage.push_back(1);
    ++map_.ranges[0].epoch;
    return map_.ranges[0];
  }

  FakeTransport transport_;
  ClusterMap map_ = make_test_map();
  LogIndex log_index_{100};
  uint64_t client_count_ = 1;
};

/// An open session on two ranges. Completions append their codes to outcomes_.
class SessionTest : public ScriptedTest {
 protected:
  void SetUp() override { open_session({.worker_name = "worker"}); }

  void start_session(SessionOptions options) {
    options.manager_addresses = {"m0", "m1", "m2"};
    session_.emplace(transport_, options, record_outcome());
  }

  void open_session(const SessionOptions& options) {
    start_session(options);
    answer_open_request(5);
    answer_requests(Operation::kFence, 2, FenceReply{});
    answer_requests(Operation::kResolve, 2);
    EXPECT_EQ(take_outcomes(), std::vector{StatusCode::kOk});
    session_->add_table(table_);
  }

  Completion record_outcome() {
    return [this](const Status& status) { outcomes_.push_back(status.code); };
  }
  std::vector<StatusCode> take_outcomes() { return std::exchange(outcomes_, {}); }

  /// Returns the lowest id whose position is in one quarter of the ring.
  [[nodiscard]] uint64_t find_id(uint64_t quarter) const {
    uint64_t id = 0;
    while (get_ring_position(table_.id, id) >> 62 != quarter) ++id;
    return id;
  }

  void push_rows(const std::vector<uint64_t>& ids, uint64_t step, size_t fragment_bytes = kTargetRequestBytes) {
    const std::vector<float> values(ids.size(), 1);
    const PushPart part{&table_, ids, values};
    session_->push(build_push(*session_->get_range_index(), {&part, 1}, {fragment_bytes}), step, record_outcome());
  }

  CallId pull_rows(const std::vector<uint64_t>& ids) {
    output_.assign(ids.size() * table_.spec.dim, -1);
    const PullPart part{&table_, ids, output_};
    return session_->pull(plan_pull(*session_->get_range_index(), {&part, 1}), record_outcome());
  }

  TableRecord table_{TableId{1}, {.name = "item", .dim = 1}};
  const uint64_t lower_id_ = find_id(0);
  const uint64_t upper_id_ = find_id(3);
  std::vector<float> output_;
  std::vector<StatusCode> outcomes_;
  std::optional<Session> session_;
};

}  // namespace chainps
