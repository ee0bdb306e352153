#include "manager/etcd_store.h"

#include <boost/asio/post.hpp>

#include "membership/store/stored_record.h"

namespace chainps {

void EtcdStore::read_record(const std::string& key, Callback callback) {
  start_operation(key, [key](EtcdClient& client) { return client.read_record(key); }, std::move(callback));
}

void EtcdStore::compare_and_swap(const std::string& key, std::string expected_value, std::string new_value,
                                 Callback callback) {
  auto operation = [key, expected_value = std::move(expected_value), new_value = std::move(new_value)](
                       EtcdClient& client) { return client.compare_and_swap(key, expected_value, new_value); };
  start_operation(key, std::move(operation), std::move(callback));
}

void EtcdStore::start_operation(const std::string& key, std::function<StoreResult(EtcdClient&)> operation,
                                Callback callback) {
  Worker& worker = key == kMapKey ? map_worker_ : registry_worker_;
  boost::asio::post(worker.thread, [this, &worker, operation = std::move(operation), callback = std::move(callback)] {
    loop_.post([callback, result = operation(worker.client)] { callback(result.status, result.value); });
    worker.client.compact_history();
  });
}

}  // namespace chainps
