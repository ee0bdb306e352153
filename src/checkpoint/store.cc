#include "checkpoint/store.h"

namespace chainps {
namespace {

class DirectoryStore final : public CheckpointStore {
 public:
  explicit DirectoryStore(FileSystem& files) : files_(files) {}

  std::unique_ptr<OutputFile> create_file(const StoredFile& file) override {
    return files_.create_file(file.get_path());
  }
  std::unique_ptr<InputFile> read_file(const StoredFile& file) override { return files_.open_file(file.get_path()); }
  void publish_file(const StoredFile& file, Buffer content, Callback callback) override {
    files_.publish_file(file.get_path(), std::move(content), std::move(callback));
  }
  void remove_file(const StoredFile& file) override { files_.remove_file(file.get_path()); }
  void list_files(const std::string& location, ListCallback callback) override {
    files_.list_directory(location, std::move(callback));
  }

 private:
  FileSystem& files_;
};

}  // namespace

std::unique_ptr<CheckpointStore> make_checkpoint_store(FileSystem& files) {
  return std::make_unique<DirectoryStore>(files);
}

}  // namespace chainps
