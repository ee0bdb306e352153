#include "manager/etcd_client.h"

#include <gmock/gmock.h>

#include <array>
#include <csignal>

#include "launcher/etcd.h"
#include "launcher/port_reservation.h"
#include "launcher/process.h"
#include "os/polling.h"
#include "os/temporary_directory.h"

namespace chainps {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Runs one real etcd member with mutual TLS.
struct EtcdClientTest : testing::Test {
  void SetUp() override {
    configure_etcd({{ports[0].get_address(), ports[1].get_address()}}, directory, cluster);
    process = spawn_process({make_etcd_command(cluster, {0, directory / "data"}), directory / "etcd.log"},
                            ProcessLifetime::kEndsWithCaller);
    EtcdClient client(cluster);
    const auto is_serving = [&] { return client.read_record("key").status.is_ok(); };
    ASSERT_TRUE(poll_until(is_serving, 60s, 20ms)) << client.read_record("key").status.message;
  }

  void TearDown() override {
    send_signal(process, SIGKILL);
    wait_for_exit(process);
  }

  TemporaryDirectory temporary_directory{"etcd_client_test"};
  const std::filesystem::path& directory = temporary_directory.get_path();
  std::array<PortReservation, 3> ports;
  ClusterFile cluster;
  ProcessId process;
};

TEST_F(EtcdClientTest, SwapsOnlyTheExpectedValue) {
  EtcdClient client(cluster);
  const std::string value = std::string("\0\xff\n", 3) + std::string(500'000, 'x');
  EXPECT_EQ(client.compare_and_swap("key", "absent", "other").status.code, StatusCode::kConflict);
  EXPECT_TRUE(client.compare_and_swap("key", "", value).status.is_ok());
  for (const char* expected : {"", "stale"}) {
    const StoreResult result = client.compare_and_swap("key", expected, "other");
    EXPECT_EQ(result.status.code, StatusCode::kConflict);
    EXPECT_TRUE(result.value == value);
  }
  EXPECT_TRUE(client.compare_and_swap("key", value, value + "y").status.is_ok());
  EXPECT_TRUE(client.read_record("key").value == value + "y");
}

TEST_F(EtcdClientTest, SkipsADeadMemberAndTimesOutOnAPausedOne) {
  cluster.etcd_endpoints.insert(cluster.etcd_endpoints.begin(), "https://" + ports[2].get_address());
  EtcdClient client(cluster);
  EXPECT_TRUE(client.compare_and_swap("key", "", "value").status.is_ok());
  send_signal(process, SIGSTOP);
  Status status;
  while (status.is_ok()) status = client.read_record("key").status;
  EXPECT_EQ(status.code, StatusCode::kUnavailable);
  send_signal(process, SIGCONT);
  EXPECT_EQ(client.read_record("key").value, "value");
}

TEST_F(EtcdClientTest, CompactsOldValues) {
  EtcdClient client(cluster);
  std::string value;
  while (value.size() < 70) {
    value = client.compare_and_swap("key", value, std::string(value.size() + 1, 'x')).value;
    client.compact_history();
  }
  EtcdConnection connection(cluster, cluster.etcd_endpoints[0]);
  EXPECT_THAT([&] { connection.post_request("/v3/kv/range", {{"key", "AA=="}, {"revision", 5}}, 10s); },
              ThrowsMessage<Error>(HasSubstr("compacted")));
}

TEST_F(EtcdClientTest, RejectsAnUntrustedServer) {
  cluster.etcd_ca_file.clear();
  EXPECT_THAT(EtcdClient(cluster).read_record("key").status.message, HasSubstr("certificate verify failed"));
}

TEST(EtcdSettings, ErrorsNameTheValue) {
  EXPECT_THAT([] { EtcdConnection({}, "127.0.0.1:1"); }, ThrowsMessage<Error>(HasSubstr("'127.0.0.1:1'")));
  EXPECT_THAT([] { EtcdConnection({.etcd_ca_file = "missing.crt"}, "https://127.0.0.1:1"); },
              ThrowsMessage<Error>(HasSubstr("etcd_ca_file 'missing.crt'")));
}

}  // namespace
}  // namespace chainps
