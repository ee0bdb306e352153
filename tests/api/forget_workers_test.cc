#include "client/forget_workers.h"

#include "base/containers.h"
#include "client/blocking_calls.h"
#include "cluster_fixture.h"
#include "range/merge.h"
#include "rows/heap_memory.h"
#include "session/worker_recoverer.h"
#include "wire/manager_messages.h"

namespace chainps {
namespace {

using ForgetWorkersTest = ClusterTest;

TEST_F(ForgetWorkersTest, AnInactiveWorkerThatHasResumedSinceTheListingKeepsItsStep) {
  for (const char* name : {"resuming", "finished"}) {
    Client client = connect_client({.worker_id = name});
    client.push({{client.get_table(name_), ids_, gradients_}});
    client.close();
  }
  const ClusterFile cluster = ClusterFile::read(cluster_->get_cluster_file_path());
  const std::vector<NamedWorker> workers = list_named_workers(cluster, 1min);

  Client resumed = connect_client({.worker_id = "resuming"});
  EXPECT_EQ(forget_inactive_workers(cluster, workers, 1min), 1);
  resumed.push({{resumed.get_table(name_), ids_, gradients_}});
  resumed.close();
  EXPECT_EQ(connect_client({.worker_id = "resuming"}).get_last_step(), 2);
  EXPECT_EQ(connect_client({.worker_id = "finished"}).get_last_step(), 0);
}

TEST_F(ForgetWorkersTest, ALiveWorkerWhoseSessionAManagerHasCompactedCountsAsExpired) {
  connect_client({.worker_id = "closed"}).close();
  const Client client = connect_client({.worker_id = "disconnected"});
  const ClusterFile cluster = ClusterFile::read(cluster_->get_cluster_file_path());
  EventLoop loop(cluster.read_credentials());
  const ManagerCaller managers(loop, cluster.managers);
  WorkerRecoverer recoverer(loop, [](const Status& status) { ADD_FAILURE() << status.message; });
  recoverer.update_map(call_manager<OpenSessionResponse>(cluster, OpenSessionRequest{}, 1min).map);
  recoverer.recover_worker(WorkerId{client.get_worker_hash()}, RecoveryGoal::kDeleteRecords);
  run_loop_until(loop, managers, 1min, [&] { return recoverer.is_idle(); });

  const std::vector<NamedWorker> workers = list_named_workers(cluster, 1min);
  EXPECT_FALSE(find_element(workers, hash_worker_name("closed"), &NamedWorker::id)->has_expired());
  EXPECT_TRUE(find_element(workers, hash_worker_name("disconnected"), &NamedWorker::id)->has_expired());
  forget_workers(cluster, {hash_worker_name("closed"), hash_worker_name("disconnected")}, 1min);
}

TEST(ExpiredWorker, StaysExpiredAfterAMergeOfItsHomeRange) {
  HeapMemory memory;
  const SessionRecord record{
      .worker = WorkerId{7}, .owner = 1, .ballot = {2, ClientId{kToolClientBit | 1}}, .is_open = true};
  RangeLog home(memory, kNoLogIndex, RangeSnapshot{.sessions = {record}});
  RangeLog other(memory, kNoLogIndex, RangeSnapshot{});
  const std::array parts{LogPart{&home, {0, UINT64_MAX / 2}}, LogPart{&other, {UINT64_MAX / 2 + 1, UINT64_MAX}}};
  const Ballot ballot = merge_logs(memory, parts)->get_state().sessions.list_records().at(0).ballot;
  const NamedWorker worker{record.worker, ResolvedSession{.worker = record.worker, .ballot = ballot}};
  EXPECT_TRUE(worker.has_expired());
}

}  // namespace
}  // namespace chainps
