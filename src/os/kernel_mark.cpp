#include "os/kernel_mark.hpp"

#include <linux/keyctl.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace gridcast::os {

std::optional<KernelMark> KernelMark::named(const std::string& name, Duration lifetime) {
  constexpr long kKeyring = KEY_SPEC_USER_KEYRING;
  // A key that is there already keeps its number.
  const KernelMark mark(::syscall(SYS_add_key, "user", name.c_str(), "-", 1L, kKeyring), lifetime);
  if (mark.key_ < 0) return std::nullopt;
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
