#pragma once

#include <string>

#include "manager/etcd_client.h"
#include "membership/store/stored_record.h"

// Blocking access to typed etcd records. The functions throw Error.
namespace chainps {

template <class T>
T parse_record(const std::string& key, const StoreResult& result) {
  T value{};
  throw_if_error(decode_record(key, result.status, result.value, value));
  return value;
}

template <class T>
T read_record(EtcdClient& etcd, const std::string& key) {
  return parse_record<T>(key, etcd.read_record(key));
}

/// Atomically applies `edit`, which must be idempotent, to the record's value.
template <class T, class Edit>
T update_record(EtcdClient& etcd, const std::string& key, const Edit& edit) {
  for (StoreResult result = etcd.read_record(key);;) {
    T value = parse_record<T>(key, result);
    edit(value);
    result = etcd.compare_and_swap(key, result.value, encode_record(value));
    if (result.status.is_ok()) return value;
  }
}

template <class T>
void write_record(EtcdClient& etcd, const std::string& key, const T& new_value) {
  StoreResult result = etcd.read_record(key);
  throw_if_error(result.status);
  do {
    result = etcd.compare_and_swap(key, result.value, encode_record(new_value));
  } while (result.status.code == StatusCode::kConflict);
  throw_if_error(result.status);
}

}  // namespace chainps
