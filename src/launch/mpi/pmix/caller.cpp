#include "launch/mpi/pmix/caller.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>

#include "os/descriptor.hpp"

namespace gridcast::launch {
namespace {

union Address {
  sockaddr any;
  sockaddr_in four;
  sockaddr_in6 six;
};

// False if the connection has gone.
bool describe_end(decltype(&::getsockname) ask, int connection, inet_diag_req_v2& request,
                  __be16& port, void* host) {
  Address end{.six = {}};
  socklen_t size = sizeof end;
  if (ask(connection, &end.any, &size) != 0) return false;
  request.sdiag_family = end.any.sa_family;
  port = end.four.sin_port;  // Both families have it in one place.
  if (end.any.sa_family == AF_INET) {
    std::memcpy(host, &end.four.sin_addr, sizeof end.four.sin_addr);
  } else {
    std::memcpy(host, &end.six.sin6_addr, sizeof end.six.sin6_addr);
  }
  return true;
}

// See sock_diag(7).
std::optional<inet_diag_msg> find_socket(const inet_diag_req_v2& request) {
  constexpr const char* kStep = "ask the kernel whose socket calls";
  const os::Descriptor kernel(
      os::checked(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG), kStep));
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 request;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST}, request};
  os::checked(::send(kernel.get(), &question, sizeof question, 0), kStep);
  struct {
    nlmsghdr header;
    union {
      inet_diag_msg socket;
      nlmsgerr failure;
    };
  } answer{};
  os::checked(::recv(kernel.get(), &answer, sizeof answer, 0), kStep);
  if (answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY) return answer.socket;
  if (answer.failure.error == -ENOENT) return std::nullopt;
  throw std::system_error(-answer.failure.error, std::generic_category(), kStep);
}

}  // namespace

std::optional<uid_t> user_who_calls(int connection) {
  inet_diag_req_v2 request{.sdiag_protocol = IPPROTO_TCP,
                           .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  inet_diag_sockid& theirs = request.id;
  if (!describe_end(::getpeername, connection, request, theirs.idiag_sport, theirs.idiag_src) ||
      !describe_end(::getsockname, connection, request, theirs.idiag_dport, theirs.idiag_dst)) {
    return std::nullopt;
  }
  const std::optional<inet_diag_msg> found = find_socket(request);
  // A socket that was closed passes for root's, and one that has gone may give way to a listener.
  if (!found || found->idiag_state != TCP_ESTABLISHED || found->idiag_inode == 0)
    return std::nullopt;
  return found->idiag_uid;
}

}  // namespace gridcast::launch
