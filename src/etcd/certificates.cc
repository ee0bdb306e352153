#include "etcd/certificates.h"

#include <fmt/ranges.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

#include "base/error.h"
#include "net/address.h"

namespace chainps {
namespace {

using Key = std::shared_ptr<EVP_PKEY>;
using Certificate = std::shared_ptr<X509>;

struct Identity {
  const char* common_name;
  int serial_number;
  Key key;
};

struct Extension {
  int nid;
  std::string value;  // In the syntax of x509v3_config(5).
};

void check_openssl(bool has_succeeded) {
  if (has_succeeded) return;
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  throw_error(StatusCode::kIoError, "cannot generate a certificate: {}", reason.data());
}

template <class Object, class Deleter>
std::shared_ptr<Object> take_ownership(Object* object, Deleter deleter) {
  check_openssl(object != nullptr);
  return {object, deleter};
}

Key generate_key() { return take_ownership(EVP_EC_gen("P-256"), EVP_PKEY_free); }

std::shared_ptr<X509_NAME> make_name(const Identity& identity) {
  auto name = take_ownership(X509_NAME_new(), X509_NAME_free);
  const auto* text = reinterpret_cast<const unsigned char*>(identity.common_name);
  check_openssl(X509_NAME_add_entry_by_txt(name.get(), "CN", MBSTRING_ASC, text, -1, -1, 0) == 1);
  return name;
}

Certificate issue_certificate(const Identity& subject, const Identity& issuer,
                              const std::vector<Extension>& extensions) {
  Certificate certificate = take_ownership(X509_new(), X509_free);
  X509* x509 = certificate.get();
  // The validity period is unbounded, so that neither a long run nor a wrong clock can take etcd down.
  check_openssl(X509_set_version(x509, X509_VERSION_3) == 1 &&
                ASN1_INTEGER_set(X509_get_serialNumber(x509), subject.serial_number) == 1 &&
                ASN1_TIME_set_string_X509(X509_getm_notBefore(x509), "19700101000000Z") == 1 &&
                ASN1_TIME_set_string_X509(X509_getm_notAfter(x509), "99991231235959Z") == 1 &&
                X509_set_subject_name(x509, make_name(subject).get()) == 1 &&
                X509_set_issuer_name(x509, make_name(issuer).get()) == 1 &&
                X509_set_pubkey(x509, subject.key.get()) == 1);
  for (const auto& [nid, value] : extensions) {
    const auto extension =
        take_ownership(X509V3_EXT_conf_nid(nullptr, nullptr, nid, value.c_str()), X509_EXTENSION_free);
    check_openssl(X509_add_ext(x509, extension.get(), -1) == 1);
  }
  check_openssl(X509_sign(x509, issuer.key.get(), EVP_sha256()) > 0);
  return certificate;
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    ASN1_OCTET_STRING* ip_address = a2i_IPADDRESS(host.c_str());
    names.push_back((ip_address != nullptr ? "IP:" : "DNS:") + make_certificate_name(host));
    ASN1_OCTET_STRING_free(ip_address);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

template <class Write, class... Arguments>
std::string encode_pem(Write write, Arguments... arguments) {
  const auto output = take_ownership(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl(write(output.get(), arguments...) == 1);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

}  // namespace

Certificates generate_certificates(const std::vector<std::string>& hosts) {
  const Identity authority{"chainps certificate authority", 1, generate_key()};
  const Identity node{"chainps", 2, generate_key()};
  const Certificate ca_certificate = issue_certificate(
      authority, authority, {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});
  const Certificate certificate = issue_certificate(node, authority,
                                                    {{NID_key_usage, "critical,digitalSignature"},
                                                     {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                     {NID_subject_alt_name, format_alternative_names(hosts)}});
  return {.ca_certificate = encode_pem(PEM_write_bio_X509, ca_certificate.get()),
          .certificate = encode_pem(PEM_write_bio_X509, certificate.get()),
          .private_key = encode_pem(PEM_write_bio_PrivateKey, node.key.get(), nullptr, nullptr, 0, nullptr, nullptr)};
}

}  // namespace chainps
