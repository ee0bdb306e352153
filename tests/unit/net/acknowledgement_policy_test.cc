#include "net/acknowledgement_policy.h"

#include <netinet/tcp.h>

#include "network_fixture.h"

namespace chainps {
namespace {

class AcknowledgementPolicyTest : public NetworkTest {
 protected:
  [[nodiscard]] bool is_acknowledgement_delayed() const {
    int is_quick = 0;
    socklen_t size = sizeof(is_quick);
    EXPECT_EQ(getsockopt(socket.get_descriptor(), IPPROTO_TCP, TCP_QUICKACK, &is_quick, &size), 0);
    return is_quick == 0;
  }

  /// Runs a push and a pull after `idle_time`. Returns for each of their replies whether its ACK is delayed.
  std::pair<bool, bool> run_step(Duration idle_time) {
    const auto run_call = [&](size_t reply_bytes) {
      policy.prepare_output(socket, now);
      policy.handle_input(socket, reply_bytes, now += 1ms);
      return is_acknowledgement_delayed();
    };
    now += idle_time;
    return {run_call(200), run_call(8 * kKiB)};
  }

  Socket listening = Socket::listen_on({"127.0.0.1", 0});
  Socket socket = connect_raw_socket({listening.get_local_address().to_string()});
  AcknowledgementPolicy policy;
  TimePoint now;
};

TEST_F(AcknowledgementPolicyTest, OnlyRowsBeforeAnIdlePeriodAreAcknowledgedAtOnce) {
  run_step(0ms);
  EXPECT_EQ(run_step(200ms), std::pair(true, false));
  EXPECT_EQ(run_step(200ms), std::pair(true, false));
}

TEST_F(AcknowledgementPolicyTest, BusyClientDelaysEveryAcknowledgement) {
  run_step(0ms);
  run_step(200ms);
  socket.delay_acknowledgement();  // As Linux does when a write soon follows a read.
  EXPECT_EQ(run_step(1ms), std::pair(true, true));
}

TEST_F(AcknowledgementPolicyTest, ServerKeepsDelayingAfterANoticeThatAnIdlePeriodFollows) {
  NoticeAcknowledgementPolicy notice_policy;
  const auto receive_notice = [&](Duration idle_time) {
    notice_policy.handle_input(socket, /*ends_with_notice=*/false, now += idle_time);
    socket.send_acknowledgement();  // Ends the delaying, so that only the policy can resume it.
    notice_policy.handle_input(socket, /*ends_with_notice=*/true, now += 5ms);
    return is_acknowledgement_delayed();
  };
  EXPECT_FALSE(receive_notice(0ms));
  EXPECT_TRUE(receive_notice(200ms));
  EXPECT_FALSE(receive_notice(5ms));
}

}  // namespace
}  // namespace chainps
