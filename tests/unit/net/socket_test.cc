#include "net/socket.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cstddef>
#include <thread>

namespace picket {
namespace {

// Makes socket(AF_INET6, ...) fail on this thread, as it does on a kernel without IPv6.
bool disable_ipv6() {
  std::array<sock_filter, 6> filter{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_INET6, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAFNOSUPPORT),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(Socket, WildcardListenerFallsBackToIpv4) {
  std::jthread([] {
    ASSERT_TRUE(disable_ipv6());
    const Result<Descriptor> listener = open_listener("[::]:0");
    ASSERT_TRUE(listener.ok()) << listener.status().message();
    EXPECT_EQ(get_local_address(*listener).format_host(), "0.0.0.0");
    EXPECT_FALSE(open_listener("[::1]:0").ok());
  }).join();
}

TEST(Socket, FormatsAMappedAddressAsIpv4) {
  const auto format_address = [](const std::string& address) {
    return resolve_address(address, NameLookup::kNumericOnly)->front().format_address();
  };
  EXPECT_EQ(format_address("[::ffff:192.0.2.1]:80"), "192.0.2.1:80");
  EXPECT_EQ(format_address("[2001:db8::1]:80"), "[2001:db8::1]:80");
  EXPECT_EQ(format_address("[::]:80"), "[::]:80");
  EXPECT_EQ(format_address("0.0.0.0:80"), "0.0.0.0:80");
}

}  // namespace
}  // namespace picket
