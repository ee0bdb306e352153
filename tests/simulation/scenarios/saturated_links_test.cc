// Many workers push without a pause to servers whose links are the limit, and whose queues hold few of their pushes.
#include <numeric>

#include "scenarios/scenario.h"
#include "session/push_builder.h"

namespace chainps::simulation {
namespace {

struct SaturatingLoad {
  uint32_t server_count = 6;
  uint32_t range_count = 12;
  size_t worker_count = 0;
  size_t pending_count = 0;
  size_t rows_per_range = 16;
  size_t spare_bytes = 10 * kMiB;  // A head's queue then holds 20 fragments.
  double pushes_per_s = 0;         // That the links of `server_count` servers carry. 0 is no limit.

  static constexpr uint32_t kDim = 256;

  [[nodiscard]] SimulationOptions make_options() const {
    SimulationOptions options{.cluster = {.server_count = server_count, .range_count = range_count},
                              .workload = {.worker_count = 0}};
    options.cluster.limits = {.max_spare_bytes = spare_bytes};
    return options;
  }
};

/// Its pushes bypass the history, which would divide every second one into large fragments.
class SaturatingWorkers {
 public:
  SaturatingWorkers(Scenario& scenario, const SaturatingLoad& load)
      : scenario_(scenario), ids_(load.range_count * load.rows_per_range), gradients_(ids_.size() * load.kDim, 1) {
    std::iota(ids_.begin(), ids_.end(), 0);
    for (size_t index = 0; index < load.worker_count; ++index) {
      Worker& worker = scenario.open_worker(fmt::format("trainer-{}", index));
      workers_.push_back({&worker.get_session()});
      hosts_.push_back(&worker.get_host());
    }
    scenario.wait_for_success(scenario.workload.create_table(scenario.open_worker("creator"),
                                                             {"wide", load.kDim, Optimizer::make_sgd(0.1F)}));
    for (Trainer& trainer : workers_) trainer.session->add_table(*scenario.workload.get_scratch_table());
    start_push(workers_.front());
    wait_for_pushes();

    const double server_bytes = 3.0 * static_cast<double>(gradients_.size() * sizeof(float)) / load.server_count;
    for (const ServerRecord& record : scenario.cluster.get_map().servers)
      scenario.cluster.get_server(record.info.id).get_host().ingress_bytes_per_s = load.pushes_per_s * server_bytes;
    is_training_ = true;
    for (size_t count = 0; count < load.pending_count; ++count) {
      for (Trainer& trainer : workers_) start_push(trainer);
    }
  }

  [[nodiscard]] const Hosts& get_hosts() const { return hosts_; }

  double measure_pushes_per_s(std::chrono::seconds duration) {
    const size_t previous_count = completed_count_;
    scenario_.scheduler.run_for(duration);
    return static_cast<double>(completed_count_ - previous_count) / static_cast<double>(duration.count());
  }

  void wait_for_pushes() {
    is_training_ = false;
    for (VirtualProcess* process : scenario_.network.list_processes()) process->get_host().ingress_bytes_per_s = 0;
    scenario_.wait_until("the last push", [this] { return completed_count_ == started_count_; });
  }

 private:
  struct Trainer {
    Session* session = nullptr;
    uint64_t step = 0;
  };

  void start_push(Trainer& trainer) {
    ++started_count_;
    const std::vector<PushPart> parts{{scenario_.workload.get_scratch_table(), ids_, gradients_}};
    trainer.session->push(build_push(*trainer.session->get_range_index(), parts), ++trainer.step,
                          [this, &trainer](const Status& status) {
                            EXPECT_TRUE(status.is_ok()) << status.message;
                            ++completed_count_;
                            if (is_training_) start_push(trainer);
                          });
  }

  Scenario& scenario_;
  std::vector<uint64_t> ids_;
  std::vector<float> gradients_;
  std::vector<Trainer> workers_;
  Hosts hosts_;
  size_t started_count_ = 0;
  size_t completed_count_ = 0;
  bool is_training_ = false;
};

TEST(SaturatedLinks, SlowPipeliningWorkersDelayNoOtherWorkersPush) {
  const SaturatingLoad load{.worker_count = 2, .pending_count = kMaxPendingPushes, .spare_bytes = 20 * kMiB};
  const auto script = [&](Scenario& scenario) {
    Worker& fast_worker = scenario.open_worker("fast");
    SaturatingWorkers workers(scenario, load);
    // Their pushes stay staged on all other ranges while they wait for this head.
    scenario.network.add_rule({.sources = workers.get_hosts(),
                               .destinations = {&scenario.get_member(kHead).get_host()},
                               .effect = RuleEffect::kDelay,
                               .delay = 300ms});
    scenario.scheduler.run_for(2s);
    for (int count = 0; count < 20; ++count) {
      // A push with one row per range is small whatever its step.
      const Call& push = fast_worker.push({scenario.create_row(count % load.range_count)});
      scenario.wait_for_success(push);
      EXPECT_LT(push.end_time - push.start_time, 50ms);
      scenario.scheduler.run_for(50ms);
    }
    workers.wait_for_pushes();
  };
  run_scenario(load.make_options(), script, 1);
}

TEST(SaturatedLinks, WorkersOnSlowLinksDelayNoOtherWorkersPush) {
  const SaturatingLoad load{.worker_count = 32, .pending_count = 1};
  const auto script = [&](Scenario& scenario) {
    Worker& fast_worker = scenario.open_worker("fast");
    SaturatingWorkers workers(scenario, load);
    scenario.network.add_rule({.sources = workers.get_hosts(),
                               .destinations = {&scenario.get_member(kHead).get_host()},
                               .effect = RuleEffect::kDelay,
                               .delay = 300ms});
    scenario.scheduler.run_for(2s);
    for (int count = 0; count < 20; ++count) {
      const Call& push = fast_worker.push({scenario.create_row(count % load.range_count)});
      scenario.wait_for_success(push);
      EXPECT_LT(push.end_time - push.start_time, 300ms);
      scenario.scheduler.run_for(50ms);
    }
    workers.wait_for_pushes();
  };
  run_scenario(load.make_options(), script, 1);
}

TEST(SaturatedLinks, PipeliningWorkersUseTheCapacityBeforeAndAfterAPowerLoss) {
  const SaturatingLoad load{.worker_count = 32, .pending_count = kMaxPendingPushes, .pushes_per_s = 100};
  const auto script = [&](Scenario& scenario) {
    SaturatingWorkers workers(scenario, load);
    EXPECT_GT(workers.measure_pushes_per_s(2s), 0);
    EXPECT_GT(workers.measure_pushes_per_s(2s), 0.8 * load.pushes_per_s);
    scenario.get_member(kHead).crash(CrashKind::kPowerLoss);
    EXPECT_GT(workers.measure_pushes_per_s(2s), 0.25 * load.pushes_per_s);
    // The fullest survivor has 8 replicas instead of 6.
    EXPECT_GT(workers.measure_pushes_per_s(2s), 0.8 * load.pushes_per_s * 6 / 8);
    workers.wait_for_pushes();
  };
  run_scenario(load.make_options(), script, 1);
}

}  // namespace
}  // namespace chainps::simulation
