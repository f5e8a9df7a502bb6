// A libfabric provider with what Open MPI and MPICH's `ch4:ofi` need: one reliable, connectionless
// endpoint for tagged and untagged messages, and one for remote memory. This file has libfabric's
// objects and their tables. docs/mpi.md says what a host can do over it.
//
// Whatever a table leaves null is something that describe() does not offer.
#include <fmt/format.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>
#include <rdma/providers/fi_prov.h>
#include <unistd.h>

#include <utility>

#include "ending.hpp"
#include "host_endpoint.hpp"
#include "open_mpi.hpp"

namespace gridcast::ofi {
namespace {

constexpr const char* kName = "gridcast";

// It is destroyed only by fi_close(), since exit() must not wait for other ranks.
HostEndpoint* endpoint = nullptr;
pid_t rank_process = 0;
bool carries_messages = false;

// No exception may reach the host, which is written in C.
template <class Work>
auto guarded(Work work) noexcept try {
  return work(*endpoint);
} catch (const std::exception& error) {
  fmt::print(stderr, "gridcast: {}\n", error.what());
  std::_Exit(1);
}

ssize_t send(const Posting& posting) {
  return guarded([&](HostEndpoint& own) { return own.send(posting); });
}

ssize_t receive(const Posting& posting) {
  return guarded([&](HostEndpoint& own) { return own.receive(posting); });
}

std::span<std::byte> bytes_at(const void* start, std::size_t size) {
  return {static_cast<std::byte*>(const_cast<void*>(start)), size};
}

// `iov_limit` is 1.
std::span<std::byte> bytes_of(const auto& message) {
  return message.iov_count == 0 ? std::span<std::byte>()
                                : bytes_at(message.msg_iov->iov_base, message.msg_iov->iov_len);
}

using Kind = RemoteAccess::Kind;

ssize_t start_access(const RemoteAccess& access, std::span<std::byte> local, fi_addr_t target,
                     void* context) {
  guarded([&](HostEndpoint& own) {
    own.start_access(access, local, static_cast<Rank>(target), context);
  });
  return 0;
}

struct Atomic {
  fi_op op;
  fi_datatype type;
  size_t count;
  const void* operand;
  void* old = nullptr;
  const void* expected = nullptr;
};

// These are all that Open MPI makes.
ssize_t start_atomic(const Atomic& atomic, fi_addr_t target, uint64_t address, void* context) {
  const fi_op op = atomic.op;
  if (atomic.count != 1 || (atomic.type != FI_UINT32 && atomic.type != FI_UINT64) ||
      (op != FI_SUM && op != FI_ATOMIC_WRITE && op != FI_CSWAP)) {
    return -FI_EOPNOTSUPP;
  }
  RemoteAccess access{op == FI_SUM     ? Kind::add
                      : op == FI_CSWAP ? Kind::compare_and_swap
                                       : Kind::swap,
                      address, atomic.type == FI_UINT32 ? sizeof(uint32_t) : sizeof(uint64_t)};
  std::memcpy(&access.operand, atomic.operand, access.size);
  if (atomic.expected != nullptr) std::memcpy(&access.expected, atomic.expected, access.size);
  const std::span<std::byte> old = bytes_at(atomic.old, atomic.old == nullptr ? 0 : access.size);
  return start_access(access, old, target, context);
}

// Both hosts bind with FI_SELECTIVE_COMPLETION, and make FI_COMPLETION the default.
constexpr std::uint64_t kTagged = FI_TAGGED | FI_COMPLETION;
constexpr std::uint64_t kUntagged = FI_MSG | FI_COMPLETION;

// clang-format off
fi_ops_tagged tagged_calls{
    .size = sizeof(fi_ops_tagged),
    .recv = [](fid_ep*, void* room, size_t size, void*, fi_addr_t from, uint64_t tag,
               uint64_t ignored, void* context) {
      return receive({bytes_at(room, size), from, {tag, ignored}, 0, kTagged, context});
    },
    .recvmsg = [](fid_ep*, const fi_msg_tagged* it, uint64_t flags) {
      return receive(
          {bytes_of(*it), it->addr, {it->tag, it->ignore}, 0, flags | FI_TAGGED, it->context});
    },
    .send = [](fid_ep*, const void* bytes, size_t size, void*, fi_addr_t to, uint64_t tag,
               void* context) {
      return send({bytes_at(bytes, size), to, tag, 0, kTagged, context});
    },
    .sendmsg = [](fid_ep*, const fi_msg_tagged* it, uint64_t flags) {
      return send({bytes_of(*it), it->addr, it->tag, it->data, flags | FI_TAGGED, it->context});
    },
    .inject = [](fid_ep*, const void* bytes, size_t size, fi_addr_t to, uint64_t tag) {
      return send({bytes_at(bytes, size), to, tag, 0, FI_TAGGED | FI_INJECT});
    },
    .senddata = [](fid_ep*, const void* bytes, size_t size, void*, uint64_t data, fi_addr_t to,
                   uint64_t tag, void* context) {
      return send({bytes_at(bytes, size), to, tag, data, kTagged, context});
    },
    .injectdata = [](fid_ep*, const void* bytes, size_t size, uint64_t data, fi_addr_t to,
                     uint64_t tag) {
      return send({bytes_at(bytes, size), to, tag, data, FI_TAGGED | FI_INJECT});
    }};

fi_ops_msg untagged_calls{
    .size = sizeof(fi_ops_msg),
    .recv = [](fid_ep*, void* room, size_t size, void*, fi_addr_t from, void* context) {
      return receive({bytes_at(room, size), from, 0, 0, kUntagged, context});
    },
    .recvmsg = [](fid_ep*, const fi_msg* it, uint64_t flags) {
      return receive({bytes_of(*it), it->addr, 0, 0, flags | FI_MSG, it->context});
    },
    .send = [](fid_ep*, const void* bytes, size_t size, void*, fi_addr_t to, void* context) {
      return send({bytes_at(bytes, size), to, 0, 0, kUntagged, context});
    },
    .inject = [](fid_ep*, const void* bytes, size_t size, fi_addr_t to) {
      return send({bytes_at(bytes, size), to, 0, 0, FI_MSG | FI_INJECT});
    },
    .senddata = [](fid_ep*, const void* bytes, size_t size, void*, uint64_t data, fi_addr_t to,
                   void* context) {
      return send({bytes_at(bytes, size), to, 0, data, kUntagged, context});
    }};

// A region needs no state, since an address is the target's own.
fi_ops_rma access_calls{
    .size = sizeof(fi_ops_rma),
    .read = [](fid_ep*, void* room, size_t size, void*, fi_addr_t target, uint64_t address,
               uint64_t, void* context) {
      return start_access({Kind::read, address, size}, bytes_at(room, size), target, context);
    },
    .readmsg = [](fid_ep*, const fi_msg_rma* it, uint64_t) {
      const std::span<std::byte> room = bytes_of(*it);
      return start_access({Kind::read, it->rma_iov->addr, room.size()}, room, it->addr, it->context);
    },
    .write = [](fid_ep*, const void* bytes, size_t size, void*, fi_addr_t target, uint64_t address,
                uint64_t, void* context) {
      return start_access({Kind::write, address, size}, bytes_at(bytes, size), target, context);
    }};

fi_ops_atomic atomic_calls{
    .size = sizeof(fi_ops_atomic),
    .write = [](fid_ep*, const void* operand, size_t count, void*, fi_addr_t target,
                uint64_t address, uint64_t, fi_datatype type, fi_op op, void* context) {
      return start_atomic({op, type, count, operand}, target, address, context);
    },
    .readwrite = [](fid_ep*, const void* operand, size_t count, void*, void* old, void*,
                    fi_addr_t target, uint64_t address, uint64_t, fi_datatype type, fi_op op,
                    void* context) {
      return start_atomic({op, type, count, operand, old}, target, address, context);
    },
    .compwrite = [](fid_ep*, const void* operand, size_t count, void*, const void* expected, void*,
                    void* old, void*, fi_addr_t target, uint64_t address, uint64_t,
                    fi_datatype type, fi_op op, void* context) {
      return start_atomic({op, type, count, operand, old, expected}, target, address, context);
    }};
// clang-format on

ssize_t cancel(fid_t /*endpoint*/, void* context) {
  guarded([&](HostEndpoint& own) { own.cancel(context); });
  return 0;
}

int set_option(fid_t /*endpoint*/, int /*level*/, int name, const void* value, size_t /*size*/) {
  if (name != FI_OPT_MIN_MULTI_RECV) return -FI_ENOPROTOOPT;
  endpoint->with_transfers(
      [&](Transfers& transfers) { transfers.set_least_room(*static_cast<const size_t*>(value)); });
  return 0;
}

// An endpoint's name is its rank, and so is its address. So the launcher knows all names.
using Name = std::uint64_t;

int write_name(Name name, void* room, size_t* size) {
  if (std::exchange(*size, sizeof name) < sizeof name) return -FI_ETOOSMALL;
  std::memcpy(room, &name, sizeof name);
  return 0;
}

int get_name(fid_t /*endpoint*/, void* room, size_t* size) {
  return write_name(endpoint->world().rank(), room, size);
}

int insert_names(fid_av* /*table*/, const void* names, size_t count, fi_addr_t* addresses,
                 uint64_t /*flags*/, void* /*context*/) {
  if (addresses != nullptr) std::memcpy(addresses, names, count * sizeof(Name));
  return static_cast<int>(count);
}

ssize_t read_completions(fid_cq* /*queue*/, void* out, size_t most) {
  if (endpoint == nullptr) return -FI_EAGAIN;
  return guarded(
      [&](HostEndpoint& own) { return own.read(static_cast<fi_cq_tagged_entry*>(out), most); });
}

ssize_t read_accesses(fid_cq* /*queue*/, void* out, size_t most) {
  if (endpoint == nullptr) return -FI_EAGAIN;
  return guarded(
      [&](HostEndpoint& own) { return own.read_accesses(static_cast<fi_cq_entry*>(out), most); });
}

ssize_t read_error(fid_cq* /*queue*/, fi_cq_err_entry* out, uint64_t /*flags*/) {
  return endpoint->with_transfers(
      [&](Transfers& transfers) { return transfers.completions().read_error(*out); });
}

int close_endpoint(fid_t /*endpoint*/) {
  if (rank_process != ::getpid()) return 0;
  guarded([](HostEndpoint& own) { own.leave(); });
  delete std::exchange(endpoint, nullptr);
  carries_messages = false;
  return 0;
}

[[gnu::destructor]] void note_exit() {
  if (endpoint != nullptr && rank_process == ::getpid())
    guarded([](HostEndpoint& own) { own.die_at_exit(); });
}

constexpr auto kSucceed = [](auto... /*arguments*/) { return 0; };
constexpr auto kDecline = [](auto... /*arguments*/) { return -FI_ENOSYS; };

fi_ops plain_calls{sizeof(fi_ops), kSucceed, kSucceed, kSucceed, kDecline};
fi_ops closing_calls{sizeof(fi_ops), close_endpoint, kSucceed, kSucceed, kDecline};
fi_ops_ep option_calls{.size = sizeof(fi_ops_ep),
                       .cancel = cancel,
                       .getopt = [](auto... /*arguments*/) { return -FI_ENOPROTOOPT; },
                       .setopt = set_option};
fi_ops_cm name_calls{.size = sizeof(fi_ops_cm), .getname = get_name};
fi_ops_av address_calls{.size = sizeof(fi_ops_av),
                        .insert = insert_names,
                        .remove = kSucceed,
                        .lookup = [](fid_av* /*table*/, fi_addr_t address, void* room,
                                     size_t* size) { return write_name(address, room, size); }};
fi_ops_cq queue_calls{.size = sizeof(fi_ops_cq), .read = read_completions, .readerr = read_error};
fi_ops_cq access_queue_calls{.size = sizeof(fi_ops_cq),
                             .read = read_accesses,
                             .readerr = [](auto... /*arguments*/) { return ssize_t{-FI_EAGAIN}; }};
// MPICH counts its reads, and polls the queue between its waits for them.
fi_ops_cntr counter_calls{
    .size = sizeof(fi_ops_cntr),
    .read =
        [](fid_cntr* /*counter*/) { return endpoint == nullptr ? 0 : endpoint->ended_accesses(); },
    .wait = [](auto... /*arguments*/) { return -FI_ETIMEDOUT; }};

// The objects have no state, so one of each will do.
fid_av the_addresses{{FI_CLASS_AV, nullptr, &plain_calls}, &address_calls};
fid_cq the_queue{{FI_CLASS_CQ, nullptr, &plain_calls}, &queue_calls};
fid_cq the_access_queue{{FI_CLASS_CQ, nullptr, &plain_calls}, &access_queue_calls};
fid_mr the_region{.fid = {FI_CLASS_MR, nullptr, &plain_calls}};
fid_cntr the_counter{{FI_CLASS_CNTR, nullptr, &plain_calls}, &counter_calls};
fid_ep the_endpoint{.fid = {FI_CLASS_EP, nullptr, &closing_calls},
                    .ops = &option_calls,
                    .cm = &name_calls,
                    .msg = &untagged_calls,
                    .rma = &access_calls,
                    .tagged = &tagged_calls};
fid_ep the_access_endpoint{.fid = {FI_CLASS_EP, nullptr, &plain_calls},
                           .ops = &option_calls,
                           .cm = &name_calls,
                           .rma = &access_calls,
                           .atomic = &atomic_calls};

template <class Object>
int give(Object& object, Object** out, void* context) {
  object.fid.context = context;
  *out = &object;
  return 0;
}

// Whichever opens first joins the job, and the one for messages leaves it.
int open_endpoint(fid_domain* /*domain*/, fi_info* info, fid_ep** out, void* context) try {
  const bool is_for_messages = (info->caps & FI_TAGGED) != 0;
  if (is_for_messages && std::exchange(carries_messages, true))
    refuse_job("the MPI wants a second libfabric endpoint for messages, and a rank has only one");
  rank_process = ::getpid();
  if (endpoint == nullptr) endpoint = new HostEndpoint;
  if ((info->caps & FI_RMA) != 0) endpoint->open_remote_memory(!is_for_messages);
  return give(is_for_messages ? the_endpoint : the_access_endpoint, out, context);
} catch (const std::exception& error) {
  // The host would go on to look for some other network.
  fmt::print(stderr, "gridcast: {}\n", error.what());
  std::_Exit(1);
}

fi_ops_domain domain_calls{
    .size = sizeof(fi_ops_domain),
    .av_open =
        [](fid_domain* /*domain*/, fi_av_attr* kind, fid_av** out, void* context) {
          return kind->name != nullptr ? -FI_ENOSYS : give(the_addresses, out, context);
        },
    .cq_open =
        [](fid_domain* /*domain*/, fi_cq_attr* kind, fid_cq** out, void* context) {
          if (kind->format == FI_CQ_FORMAT_CONTEXT) return give(the_access_queue, out, context);
          return kind->format != FI_CQ_FORMAT_TAGGED ? -FI_ENOSYS : give(the_queue, out, context);
        },
    .endpoint = open_endpoint,
    .scalable_ep = kDecline,
    .cntr_open = [](fid_domain* /*domain*/, fi_cntr_attr* /*kind*/, fid_cntr** out,
                    void* context) { return give(the_counter, out, context); },
    .poll_open = kDecline,
    .stx_ctx = kDecline,
    .srx_ctx = kDecline};
// MPICH's way. It gets no region to write in, and so goes on making its windows of messages.
int give_region_to_read(fid_t /*domain*/, const void* /*start*/, size_t /*size*/, uint64_t access,
                        uint64_t /*offset*/, uint64_t /*key*/, uint64_t /*flags*/, fid_mr** out,
                        void* context) {
  return (access & FI_REMOTE_WRITE) != 0 ? -FI_ENOSYS : give(the_region, out, context);
}

fi_ops_mr region_calls{sizeof(fi_ops_mr), give_region_to_read, kDecline,
                       [](fid_t /*domain*/, const fi_mr_attr* kind, uint64_t /*flags*/,
                          fid_mr** out) { return give(the_region, out, kind->context); }};
fid_domain the_domain{{FI_CLASS_DOMAIN, nullptr, &plain_calls}, &domain_calls, &region_calls};
fi_ops_fabric fabric_calls{.size = sizeof(fi_ops_fabric),
                           .domain = [](fid_fabric* /*fabric*/, fi_info* /*info*/, fid_domain** out,
                                        void* context) { return give(the_domain, out, context); }};
fid_fabric the_fabric{.fid = {FI_CLASS_FABRIC, nullptr, &plain_calls}, .ops = &fabric_calls};

constexpr std::uint64_t kReach = FI_LOCAL_COMM | FI_REMOTE_COMM;
constexpr std::uint64_t kForMessages =
    FI_TAGGED | FI_MSG | FI_MULTI_RECV | FI_SEND | FI_RECV | FI_DIRECTED_RECV | kReach;
constexpr std::uint64_t kForAccesses =
    FI_RMA | FI_ATOMIC | FI_READ | FI_WRITE | FI_REMOTE_READ | FI_REMOTE_WRITE | kReach;

// Those of the endpoint that meets the hints, or 0.
std::uint64_t capabilities_for(const fi_info* hints) {
  // MPICH 5.0 spoils a long one-sided message that has to wait its turn, unless that is read.
  const std::uint64_t usual = kForMessages | (host_is_open_mpi() ? 0 : kForAccesses & ~FI_ATOMIC);
  if (hints == nullptr) return usual;
  // If it offered other types of endpoint, libfabric would stack its own providers on it.
  const fi_ep_type type = hints->ep_attr == nullptr ? FI_EP_UNSPEC : hints->ep_attr->type;
  if (type != FI_EP_RDM && type != FI_EP_UNSPEC) return 0;
  if ((hints->caps & ~usual) == 0) return usual;
  return (hints->caps & ~kForAccesses) == 0 && host_needs_remote_memory() ? kForAccesses : 0;
}

// `inject_size` is 0 because an injected send cannot wait for room: MPICH would retry it inside
// MPI_Isend for ever. Transfers has its own way with short sends.
int describe(uint32_t /*version*/, const char* /*node*/, const char* /*service*/,
             uint64_t /*flags*/, const fi_info* hints, fi_info** out) {
  constexpr std::size_t kNoLimit = std::size_t{1} << 40U;
  constexpr std::size_t kQueueLength = 1 << 16;
  const std::uint64_t capabilities = capabilities_for(hints);
  if (capabilities == 0) return -FI_ENODATA;
  // It is safe for any threads, but MPICH wants to be given just what it asked for.
  const bool asks = hints != nullptr && hints->domain_attr != nullptr &&
                    hints->domain_attr->threading != FI_THREAD_UNSPEC;
  const fi_threading threading = asks ? hints->domain_attr->threading : FI_THREAD_SAFE;
  fi_info* const info = *out = fi_allocinfo();
  if (info == nullptr) return -FI_ENOMEM;
  info->caps = capabilities;
  *info->tx_attr = {.caps = capabilities,
                    .op_flags = FI_COMPLETION,
                    .msg_order = FI_ORDER_SAS,
                    .size = kQueueLength,
                    .iov_limit = 1,
                    .rma_iov_limit = 1};
  *info->rx_attr = {.caps = capabilities,
                    .op_flags = FI_COMPLETION,
                    .msg_order = FI_ORDER_SAS,
                    .size = kQueueLength,
                    .iov_limit = 1};
  *info->ep_attr = {.type = FI_EP_RDM,
                    .max_msg_size = kNoLimit,
                    .mem_tag_format = ~std::uint64_t{0},
                    .tx_ctx_cnt = 1,
                    .rx_ctx_cnt = 1};
  *info->domain_attr = {.name = ::strdup(kName),
                        .threading = threading,
                        .control_progress = FI_PROGRESS_MANUAL,
                        .data_progress = FI_PROGRESS_MANUAL,
                        .resource_mgmt = FI_RM_ENABLED,
                        .av_type = FI_AV_MAP,
                        .mr_mode = (capabilities & FI_RMA) != 0 ? FI_MR_VIRT_ADDR : 0,
                        .cq_data_size = sizeof(std::uint64_t),
                        .cq_cnt = 1,
                        .ep_cnt = 1,
                        .tx_ctx_cnt = 1,
                        .rx_ctx_cnt = 1,
                        .max_ep_tx_ctx = 1,
                        .max_ep_rx_ctx = 1};
  info->fabric_attr->name = ::strdup(kName);
  return 0;
}

fi_provider the_provider{.version = FI_VERSION(1, 0),
                         .name = kName,
                         .getinfo = describe,
                         .fabric = [](fi_fabric_attr* /*kind*/, fid_fabric** out,
                                      void* context) { return give(the_fabric, out, context); },
                         .cleanup = [] {}};

}  // namespace
}  // namespace gridcast::ofi

extern "C" GRIDCAST_API fi_provider* fi_prov_ini() {
  // A newer libfabric skips a provider that is older than its caller asks for.
  gridcast::ofi::the_provider.fi_version = fi_version();
  return &gridcast::ofi::the_provider;
}

gridcast::ofi::ProvidedRank* gridcast_provided_rank() {
  return gridcast::ofi::carries_messages ? gridcast::ofi::endpoint : nullptr;
}
