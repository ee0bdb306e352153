#pragma once

#include <deque>
#include <map>
#include <utility>

#include "membership/store/config_store.h"

namespace chainps {

/// Executes operations only when the test says so.
class FakeStore final : public ConfigStore {
 public:
  std::map<std::string, std::string> records;
  bool loses_responses = false;  // Operations take effect but report kUnavailable.
  size_t operation_count = 0;

  void run_operations() {
    for (; !operations_.empty(); operations_.pop_front(), ++operation_count) operations_.front()();
  }

  void read_record(const std::string& key, Callback callback) override {
    operations_.emplace_back([=, this] { send_response(callback, StatusCode::kOk, key); });
  }

  void compare_and_swap(const std::string& key, std::string expected_value, std::string new_value,
                        Callback callback) override {
    operations_.emplace_back([=, this] {
      const bool matches = records[key] == expected_value;
      if (matches) records[key] = new_value;
      send_response(callback, matches ? StatusCode::kOk : StatusCode::kConflict, key);
    });
  }

 private:
  void send_response(const Callback& callback, StatusCode code, const std::string& key) {
    callback({loses_responses ? StatusCode::kUnavailable : code}, loses_responses ? "" : records[key]);
  }

  std::deque<std::function<void()>> operations_;
};

}  // namespace chainps
