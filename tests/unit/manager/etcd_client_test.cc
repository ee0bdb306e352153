#include "manager/etcd_client.h"

#include <gmock/gmock.h>

#include <array>
#include <csignal>

#include "base/hash.h"
#include "etcd/configuration.h"
#include "etcd/write_ahead_log.h"
#include "launcher/port_reservation.h"
#include "os/polling.h"
#include "os/process.h"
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

TEST_F(EtcdClientTest, StoresValuesBeyondTheRequestLimitAndDeletesTheirOldChunks) {
  EtcdConnection connection(cluster, cluster.etcd_endpoints[0]);
  EtcdKeyspace keyspace(connection, cluster.etcd_prefix, 10s);
  const auto count_chunks = [&] {
    const nlohmann::json request = {
        {"key", keyspace.encode_key("chunks/")}, {"range_end", keyspace.encode_key("chunks0")}, {"count_only", true}};
    return keyspace.post_request("/v3/kv/range", request).value("count", "0");
  };
  const std::string whole_value(700 * kKiB, 'w');  // As chainps 0.1.0 stored it.
  keyspace.post_request("/v3/kv/put", {{"key", keyspace.encode_key("key")}, {"value", encode_base64(whole_value)}});
  std::string large_value;
  while (large_value.size() <= 9 * kMiB) large_value += std::to_string(large_value.size());
  EXPECT_TRUE(keyspace.compare_and_swap("key1", "", "CHNK is also a value").has_swapped);

  EXPECT_TRUE(keyspace.compare_and_swap("key", whole_value, large_value).has_swapped);
  EXPECT_TRUE(keyspace.compare_and_swap("key", whole_value, whole_value + "x").current_value == large_value);
  EXPECT_TRUE(keyspace.compare_and_swap("key", large_value, large_value + "y").has_swapped);
  EXPECT_TRUE(keyspace.read_value("key") == large_value + "y");
  EXPECT_EQ(count_chunks(), "20");
  EXPECT_TRUE(keyspace.compare_and_swap("key", large_value + "y", "small").has_swapped);
  EXPECT_EQ(count_chunks(), "1");
  EXPECT_EQ(keyspace.read_value("key1"), "CHNK is also a value");
}

TEST_F(EtcdClientTest, ReadsAndSwapsValuesWhoseChecksumOmitsTheKey) {
  EtcdConnection connection(cluster, cluster.etcd_endpoints[0]);
  EtcdKeyspace keyspace(connection, cluster.etcd_prefix, 10s);
  const auto put_legacy_entry = [&](std::string_view key, const std::string& value) {
    const uint64_t hash = hash_string(value);
    const std::string entry = "XXH3" + std::string(reinterpret_cast<const char*>(&hash), sizeof(hash)) + value;
    keyspace.post_request("/v3/kv/put", {{"key", keyspace.encode_key(key)}, {"value", encode_base64(entry)}});
  };
  put_legacy_entry(kEtcdGenerationKey, "token");
  put_legacy_entry("key", "old");
  keyspace.require_generation("token");

  EXPECT_EQ(keyspace.read_value("key"), "old");
  EXPECT_EQ(keyspace.compare_and_swap("key", "stale", "new").current_value, "old");
  EXPECT_TRUE(keyspace.compare_and_swap("key", "old", "new").has_swapped);
  EXPECT_EQ(keyspace.read_value("key"), "new");
  keyspace.require_generation("other token");
  EXPECT_THROW(keyspace.compare_and_swap("key", "new", "newer"), GenerationMismatch);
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

TEST_F(EtcdClientTest, CompactsOnlyAnEtcdThatChainpsRuns) {
  std::string value;
  const auto write_values = [&](EtcdClient client) {
    for (int count = 0; count < 70; ++count) {
      value = client.compare_and_swap("key", value, std::string(value.size() + 1, 'x')).value;
      client.compact_history();
    }
  };
  EtcdConnection connection(cluster, cluster.etcd_endpoints[0]);
  const auto read_history = [&] { connection.post_request("/v3/kv/range", {{"key", "AA=="}, {"revision", 5}}, 10s); };
  ClusterFile guest_cluster = cluster;
  guest_cluster.etcd_peers.clear();
  write_values(EtcdClient(guest_cluster, 60s));
  EXPECT_NO_THROW(read_history());
  write_values(EtcdClient(cluster, 60s));
  EXPECT_THAT(read_history, ThrowsMessage<Error>(HasSubstr("compacted")));
}

TEST_F(EtcdClientTest, TheLogOfAStoppedMemberEndsWhereEtcdReportedIt) {
  EtcdConnection connection(cluster, cluster.etcd_endpoints[0]);
  const std::filesystem::path wal_directory = directory / "data/member/wal";
  const nlohmann::json request = {{"key", "YQ=="}, {"value", encode_base64(std::string(kMiB, 'x'))}};
  for (int count = 0; count < 63; ++count)
    connection.post_request("/v3/kv/put", request, 60s);  // Fills the first file.
  const nlohmann::json status = connection.post_request("/v3/maintenance/status", nlohmann::json::object(), 60s);
  // A sole member may answer before it has written the entry to its log.
  const auto has_written_log = [&] {
    return read_etcd_log(wal_directory).last_position.index >= std::stoull(status.value("raftIndex", ""));
  };
  ASSERT_TRUE(poll_until(has_written_log, 60s, 20ms));
  TearDown();

  const EtcdLogSummary summary = read_etcd_log(wal_directory);
  EXPECT_EQ(std::to_string(summary.cluster_id), status.at("header").value("cluster_id", ""));
  EXPECT_EQ(std::to_string(summary.member_id), status.at("header").value("member_id", ""));
  EXPECT_EQ(std::to_string(summary.last_position.term), status.value("raftTerm", ""));
  EXPECT_EQ(std::to_string(summary.last_position.index), status.value("raftIndex", ""));
  ASSERT_TRUE(remove(wal_directory / "0000000000000000-0000000000000000.wal"));
  EXPECT_EQ(read_etcd_log(wal_directory).last_position, summary.last_position);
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
