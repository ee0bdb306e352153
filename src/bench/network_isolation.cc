#include "bench/network_isolation.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>

#include "base/time.h"
#include "os/process_descriptors.h"

namespace chainps::bench {
namespace {

constexpr int kSystemCallStopSignal = SIGTRAP | 0x80;

/// Returns -1 if `socket` is not a socket.
int get_socket_option(const FileDescriptor& socket, int option) {
  int value = -1;
  socklen_t size = sizeof(value);
  getsockopt(socket.get(), SOL_SOCKET, option, &value, &size);
  return value;
}

/// Sets the key for all peers of the socket's address family. A `key_length` of 0 removes it.
bool set_signature_key(const FileDescriptor& socket, uint16_t key_length) {
  tcp_md5sig signature{.tcpm_flags = TCP_MD5SIG_FLAG_PREFIX, .tcpm_keylen = key_length};
  signature.tcpm_addr.ss_family = get_socket_option(socket, SO_DOMAIN);
  return setsockopt(socket.get(), IPPROTO_TCP, TCP_MD5SIG_EXT, &signature, sizeof(signature)) == 0;
}

/// Belongs to one thread, whose exit detaches from the process.
class Tracer {
 public:
  explicit Tracer(pid_t pid) : pid_(pid), process_(pid) {}
  ~Tracer() {
    for (const FileDescriptor& socket : sockets_) set_signature_key(socket, 0);
  }

  void attach_process() {
    for (const pid_t thread : list_process_entries(pid_, "task")) {
      if (ptrace(PTRACE_SEIZE, thread, nullptr, PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE) != 0 && errno != ESRCH) {
        throw_errno("cannot trace process {} to isolate it", pid_);
      }
      ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
    }
    for (const int descriptor : list_process_entries(pid_, "fd")) {
      if (!block_socket(descriptor)) throw_errno("cannot isolate descriptor {} of process {}", descriptor, pid_);
    }
  }

  /// Resumes one stopped thread, or sleeps briefly. Returns false once the process has exited.
  bool handle_next_stop() {
    siginfo_t stop{};
    // The exit of the main thread is left for the parent to reap.
    if (waitid(P_ALL, 0, &stop, WEXITED | WNOHANG | WNOWAIT | __WALL | __WNOTHREAD) != 0) return false;
    if (stop.si_pid == pid_ && stop.si_code != CLD_TRAPPED) return false;
    int status = 0;
    if (stop.si_pid == 0) {
      std::this_thread::sleep_for(20us);
    } else if (waitpid(stop.si_pid, &status, WNOHANG | __WALL) > 0 && WIFSTOPPED(status)) {
      resume_thread(stop.si_pid, status);
    }
    return true;
  }

 private:
  void resume_thread(pid_t thread, int status) {
    const bool is_system_call = WSTOPSIG(status) == kSystemCallStopSignal;
    if (is_system_call) {
      std::ifstream call(fmt::format("/proc/{}/syscall", thread));
      int number = 0;
      int descriptor = 0;
      if (call >> number >> std::hex >> descriptor && number == SYS_connect) block_socket(descriptor);
    }
    const bool is_signal = !is_system_call && status >> 16 == 0;
    ptrace(PTRACE_SYSCALL, thread, nullptr, static_cast<intptr_t>(is_signal ? WSTOPSIG(status) : 0));
  }

  /// Ignores a descriptor that is closed or is no TCP socket.
  bool block_socket(int descriptor) {
    FileDescriptor socket = process_.duplicate_descriptor(descriptor);
    if (get_socket_option(socket, SO_PROTOCOL) != IPPROTO_TCP) return true;
    return set_signature_key(sockets_.emplace_back(std::move(socket)), 1);
  }

  pid_t pid_;
  ProcessDescriptors process_;
  /// These duplicates also delay a close() by the process until its peer can learn of it.
  std::vector<FileDescriptor> sockets_;
};

}  // namespace

NetworkIsolation::NetworkIsolation(ProcessId process) {
  std::packaged_task<void(Tracer&)> attach(&Tracer::attach_process);
  std::future<void> attached = attach.get_future();
  tracer_ = std::jthread([process, attach = std::move(attach)](const std::stop_token& stop) mutable {
    Tracer tracer(process.pid);
    attach(tracer);
    while (!stop.stop_requested() && tracer.handle_next_stop()) continue;
  });
  attached.get();
}

}  // namespace chainps::bench
