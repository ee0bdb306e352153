#pragma once

#include <openssl/types.h>

// The static OpenSSL has compiled-in paths of the machine that built it. On another machine, whoever can create those
// paths could load code into the process or add a certificate authority.
namespace chainps {

/// Keeps OpenSSL from reading openssl.cnf. Call it before any other use, and only where this OpenSSL is private: an
/// application that links the C++ client configures its own.
void disable_openssl_configuration();

/// Does now what OpenSSL would do at the end of this thread, where no ForkBlocker covers its locks.
void release_openssl_thread_state();

/// Trusts $SSL_CERT_FILE and $SSL_CERT_DIR, which default to the locations that Linux distributions use.
void trust_system_authorities(SSL_CTX* context);

}  // namespace chainps
