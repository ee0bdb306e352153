#include "net/cluster_file.h"

#include <gtest/gtest.h>

#include "catch_error.h"
#include "os/file.h"
#include "os/temporary_directory.h"
#include "os/toml_reader.h"

namespace chainps {
namespace {

class ClusterFileTest : public testing::Test {
 protected:
  ClusterFileTest() { std::filesystem::create_directories(path.parent_path()); }

  /// Returns the error message without the path.
  std::string read_invalid_file(std::string_view text) {
    write_file_atomically(path, text);
    return catch_error([&] { ClusterFile::read(path); }).substr(path.native().size());
  }

  TemporaryDirectory temporary_directory{"cluster_file_test"};
  const std::filesystem::path& directory = temporary_directory.get_path();
  std::filesystem::path path = directory / "original/cluster.toml";
};

TEST_F(ClusterFileTest, DirectoryCanBeMoved) {
  ClusterFile cluster{.managers = {"localhost:1", "[::1]:2"},
                      .etcd_endpoints = {"https://localhost:3"},
                      .etcd_ca_file = "/elsewhere/\"ca\".pem",
                      .etcd_key_file = directory / "original/key.pem",
                      .encryption = Encryption::kAlways};
  cluster.write(path);
  std::filesystem::rename(directory / "original", directory / "moved");

  cluster.etcd_key_file = directory / "moved/key.pem";
  cluster.servers_directory = directory / "moved/servers";
  cluster.checkpoint_directory = directory / "moved/checkpoints";
  cluster.secret_file = directory / "moved/cluster.secret";
  EXPECT_EQ(ClusterFile::read(directory / "moved/cluster.toml"), cluster);
}

TEST_F(ClusterFileTest, SecretIsPrivateAndSurvivesARewrite) {
  ClusterFile{.managers = {"localhost:1"}}.write(path);
  const ClusterFile cluster = ClusterFile::read(path);
  const Secret secret = cluster.read_credentials().secret;
  cluster.write(path);

  EXPECT_NE(secret, Secret{});
  EXPECT_EQ(cluster.read_credentials().secret, secret);
  EXPECT_EQ(std::filesystem::status(cluster.secret_file).permissions(), std::filesystem::perms{kPrivateFileMode});
}

TEST_F(ClusterFileTest, InvalidSecretIsNotQuoted) {
  write_file_atomically(path, "0123abcd");
  EXPECT_EQ(catch_error([&] { read_secret_file(path); }),
            fmt::format("secret file {} must contain exactly 64 hexadecimal digits", path.native()));
}

TEST_F(ClusterFileTest, AcceptsByteOrderMarkAndCrlf) {
  write_file_atomically(path, "\uFEFFformat_version = 1\r\nmanagers = ['localhost:1']\r\n");
  EXPECT_EQ(ClusterFile::read(path).managers, std::vector<std::string>{"localhost:1"});
}

TEST_F(ClusterFileTest, ErrorsNameTheLineKeyAndValue) {
  EXPECT_EQ(read_invalid_file("format_version = 2"), ":1: format_version = 2: this build reads only version 1");
  EXPECT_EQ(read_invalid_file("format_versoin = 1"),
            ": format_version: missing key; the keys present are [format_versoin]");
  EXPECT_EQ(read_invalid_file("format_version = 1"), ": managers: expected at least one address");
  EXPECT_EQ(read_invalid_file("format_version = 1\nencryption = 'off'"),
            ":2: encryption = 'off': expected one of remote, always, never");
  EXPECT_TRUE(read_invalid_file("format_version = 1\nmanager = 3").starts_with(":2: manager = 3: unknown key"));
  EXPECT_TRUE(read_invalid_file("format_version = 1\nmanagers = ['a']").starts_with(":2: managers = [ 'a' ]: address"));
  EXPECT_TRUE(read_invalid_file("\n= 1").starts_with(":2: "));
}

TEST(TomlReaderTest, ChecksTypesAndBoundsInNestedTables) {
  TomlReader table = TomlReader::parse_text("[[tables]]\ndim = 4\nrate = nan", "file").read_tables("tables").at(0);
  EXPECT_EQ(table.read_integer("dim", 1, 4), 4);
  EXPECT_EQ(table.read_float("dim", 1, 4), 4.0);
  EXPECT_EQ(table.read_integer("rows", 1, 4, 2), 2);
  EXPECT_EQ(catch_error([&] { table.read_integer("dim", 1, 3); }),
            "file:2: tables[0].dim = 4: expected an integer from 1 to 3");
  EXPECT_EQ(catch_error([&] { table.read_boolean("dim"); }), "file:2: tables[0].dim = 4: expected true or false");
  EXPECT_EQ(catch_error([&] { table.read_float("rate", 0, 1); }),
            "file:3: tables[0].rate = nan: expected a number from 0 to 1");
}

}  // namespace
}  // namespace chainps
