#include <gtest/gtest.h>

#include "os/file.h"
#include "os/location.h"
#include "os/temporary_directory.h"
#include "storage/aws_credentials.h"
#include "storage/s3_client.h"

namespace chainps {
namespace {

TEST(AwsFile, ReadsNestedSettingsWithAnyLineEnding) {
  const AwsFile expected{{"profile a", {{"s3", ""}, {"s3.addressing_style", "path"}, {"process", "x --y=z"}}}};
  EXPECT_EQ(parse_aws_file("# Comment\n[profile a]\ns3 =\n  addressing_style = path\nProcess=x --y=z", "file"),
            expected);
  EXPECT_EQ(
      parse_aws_file("\xEF\xBB\xBF[profile a]\r\n s3=\r\n  addressing_style=path\r\n process = x --y=z\r\n", "file"),
      expected);
}

TEST(AwsFile, AnErrorNamesTheLineButNotItsText) {
  try {
    parse_aws_file("[default]\nsecret", "file");
    FAIL();
  } catch (const Error& error) {
    EXPECT_STREQ(error.what(), "file:2: expected [SECTION], or KEY = VALUE below one");
  }
}

TEST(AwsSettings, TheMostSpecificEndpointAndRegionTakePrecedence) {
  const TemporaryDirectory directory("aws");
  write_file_atomically(directory.get_path() / "config",
                        "[default]\nregion = a\nendpoint_url = http://profile\nservices = own\n"
                        "[services own]\ns3 =\n  endpoint_url = https://service:9000/prefix/\n");
  AwsEnvironment environment{{"HOME", directory.get_path()}, {"AWS_CONFIG_FILE", "~/config"}};
  const auto get_authority = [&](const char* service) {
    return AwsSettings(environment).find_custom_endpoint(service).value().authority;
  };
  EXPECT_EQ(get_authority("s3"), "service:9000");
  EXPECT_EQ(get_authority("sts"), "profile");
  EXPECT_EQ(AwsSettings(environment).get_region(), "a");
  environment.insert({{"AWS_ENDPOINT_URL", "http://all"}, {"AWS_DEFAULT_REGION", "b"}});
  EXPECT_EQ(get_authority("s3"), "all");
  EXPECT_EQ(AwsSettings(environment).get_region(), "b");
  environment.insert({{"AWS_ENDPOINT_URL_S3", "http://one"}, {"AWS_REGION", "c"}});
  EXPECT_EQ(get_authority("s3"), "one");
  EXPECT_EQ(AwsSettings(environment).get_region(), "c");
  environment["AWS_ENDPOINT_URL_S3"] = "one:9000";
  EXPECT_THROW(get_authority("s3"), Error);
}

TEST(AwsSettings, ABucketOfAwsIsInTheHostNameUnlessItHasAPeriod) {
  const TemporaryDirectory directory("aws");
  const AwsSettings settings({{"HOME", directory.get_path()}});
  const auto format_url = [&](const char* bucket, const char* region) {
    const HttpUrl url = settings.make_object_url(bucket, "a b/c", region);
    return url.authority + url.path;
  };
  EXPECT_EQ(format_url("model", "eu-west-1"), "model.s3.eu-west-1.amazonaws.com/a%20b/c");
  EXPECT_EQ(format_url("my.model", "cn-north-1"), "s3.cn-north-1.amazonaws.com.cn/my.model/a%20b/c");
}

TEST(Location, RefusesKeysThatAStoreMightNormalize) {
  for (const char* location :
       {"s3://", "s3://ab", "s3://Bucket", "s3://bucket//a", "s3://bucket/a/..", "s3://bucket/a\nb", "s3:/bucket"})
    EXPECT_EQ(validate_location(location).code, StatusCode::kInvalidArgument) << location;
  EXPECT_EQ(resolve_location("s3://bucket/a b/"), "s3://bucket/a b");
}

TEST(Location, EqualPathsHaveOneSpelling) {
  EXPECT_EQ(resolve_location("./a/"), resolve_location("a"));
  EXPECT_EQ(resolve_location("/a/.//b/."), "/a/b");
  EXPECT_EQ(resolve_location("/link/../b"), "/link/../b");
  EXPECT_EQ(resolve_location("/"), "/");
}

TEST(S3Client, TenThousandPartsHoldFourTebibytes) {
  uint64_t byte_count = 0;
  for (size_t index = 0; index < 10'000; ++index) byte_count += get_part_bytes(index);
  EXPECT_GT(byte_count, 4096 * kGiB);
  EXPECT_LE(get_part_bytes(9999), 5 * kGiB);
}

}  // namespace
}  // namespace chainps
