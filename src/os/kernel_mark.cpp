#include "os/kernel_mark.hpp"

#include <linux/keyctl.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace gridcast::os {
namespace {

constexpr long kKeyring = KEY_SPEC_USER_KEYRING;

// At first only those who possess a key may change it, and a service's session seldom leads to the
// user's keyring. So this thread's own does, for a moment.
void open_to_user(long key) {
  constexpr long kOwn = KEY_SPEC_THREAD_KEYRING;
  constexpr long kAllForPossessorAndUser = 0x3f3f0000;
  if (::syscall(SYS_keyctl, long{KEYCTL_LINK}, kKeyring, kOwn) != 0) return;
  ::syscall(SYS_keyctl, long{KEYCTL_SETPERM}, key, kAllForPossessorAndUser);
  ::syscall(SYS_keyctl, long{KEYCTL_UNLINK}, kKeyring, kOwn);
}

}  // namespace

std::optional<KernelMark> KernelMark::named(const std::string& name, Duration lifetime) {
  // A key that is there already keeps its number.
  const KernelMark mark(::syscall(SYS_add_key, "user", name.c_str(), "-", 1L, kKeyring), lifetime);
  if (mark.key_ < 0) return std::nullopt;
  if (mark.renew()) return mark;
  open_to_user(mark.key_);
  if (mark.renew()) return mark;
  ::syscall(SYS_keyctl, long{KEYCTL_UNLINK}, mark.key_, kKeyring);  // It would never expire.
  return std::nullopt;
}

bool KernelMark::renew() const {
  const long seconds = std::chrono::ceil<std::chrono::seconds>(lifetime_).count();
  return ::syscall(SYS_keyctl, long{KEYCTL_SET_TIMEOUT}, key_, seconds) == 0;
}

void KernelMark::erase() const { ::syscall(SYS_keyctl, long{KEYCTL_INVALIDATE}, key_); }

}  // namespace gridcast::os
