#include "client/forget_workers.h"

#include "cluster_fixture.h"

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

}  // namespace
}  // namespace chainps
