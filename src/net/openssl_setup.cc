#include "net/openssl_setup.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstdlib>

#include "base/check.h"
#include "net/fork_blocker.h"

namespace chainps {

void disable_openssl_configuration() {
  CHAINPS_CHECK(OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
}

void release_openssl_thread_state() {
  const ForkBlocker fork_blocker;
  OPENSSL_thread_stop();
}

void trust_system_authorities(SSL_CTX* context) {
  const char* file = std::getenv("SSL_CERT_FILE");
  const char* directory = std::getenv("SSL_CERT_DIR");
  // Red Hat's family has the file, and the others have the directory.
  SSL_CTX_load_verify_file(context, file != nullptr ? file : "/etc/pki/tls/cert.pem");
  SSL_CTX_load_verify_dir(context, directory != nullptr ? directory : "/etc/ssl/certs");
  ERR_clear_error();
}

}  // namespace chainps
