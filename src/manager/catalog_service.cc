#include "manager/catalog_service.h"

#include <boost/asio/post.hpp>

#include "base/error.h"

namespace chainps {
namespace {

/// Callers repeat their requests while etcd is slow.
constexpr size_t kMaxPendingCatalogRequests = 16;

EtcdClient make_generation_client(const ClusterFile& cluster, std::shared_ptr<EtcdGeneration> generation) {
  EtcdClient etcd(cluster);
  etcd.require_generation(std::move(generation));
  return etcd;
}

}  // namespace

CatalogService::CatalogService(EventLoop& loop, ManagerNode& node, const ClusterFile& cluster,
                               std::shared_ptr<EtcdGeneration> generation)
    : loop_(loop),
      node_(node),
      store_(make_generation_client(cluster, std::move(generation)),
             [this](const CheckpointStatus& latest, const CatalogStatus& catalog) {
               loop_.post([this, latest, catalog] {
                 node_.set_checkpoint_status(latest);
                 node_.set_catalog_status(catalog);
               });
             }) {}

void CatalogService::handle_frame(ConnectionId connection, Buffer frame) {
  std::optional<CatalogRequest> request;
  if (get_frame_type(frame) == CatalogRequest::kType) request = decode_message<CatalogRequest>(frame);
  if (!request) return node_.handle_frame(connection, std::move(frame));
  Status status;
  if (pending_count_ >= kMaxPendingCatalogRequests) {
    status = {StatusCode::kUnavailable, "the manager waits for etcd"};
  } else if (request->manifest && request->manifest->source.cluster_id != node_.get_map().cluster_id) {
    // It would become the latest checkpoint of a model that it does not belong to.
    status = {StatusCode::kUnavailable, "the manager has another cluster than the checkpoint"};
  } else if (request->manifest) {
    status = validate_manifest(*request->manifest);
  }
  if (!status.is_ok()) return loop_.send_frame(connection, encode_message(CatalogResponse{request->call_id, status}));
  if (node_.get_map().active_version < CheckpointCatalog::kExtensionVersion) request->stale_pin_holders.clear();
  ++pending_count_;
  boost::asio::post(thread_, [this, connection, request = *std::move(request)] {
    loop_.post([this, connection, response = answer_request(request)] {
      --pending_count_;
      loop_.send_frame(connection, encode_message(response));
    });
  });
}

CatalogResponse CatalogService::answer_request(const CatalogRequest& request) try {
  const auto apply_request = [&](CheckpointCatalog& catalog) {
    if (request.is_pinned)
      throw_if_error(catalog.record_pin(request.directory, *request.is_pinned, request.stale_pin_holders));
    if (!request.manifest) return;
    throw_if_error(
        catalog.record_saved(request.directory, CheckpointOrigin::kManual, *request.manifest, request.is_shared));
  };
  return {.call_id = request.call_id, .catalog = store_.update_catalog(apply_request)};
} catch (const Error& error) {
  return {request.call_id, error.get_status()};
}

}  // namespace chainps
