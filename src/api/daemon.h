// HTTP and TLS, on libmicrohttpd. A request that waits for the mesh holds no thread.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>

#include "api/certificate.h"
#include "api/handshakes.h"
#include "api/http.h"
#include "base/address.h"
#include "base/time.h"
#include "net/descriptor.h"
#include "net/network.h"

struct MHD_Connection;
struct MHD_Daemon;

namespace tw::api {

/// With fewer file descriptors than this needs, the bound is half of those.
inline constexpr unsigned kConnectionsMax = 8192;
/// Responses with sequels that are being sent. Each holds one part of its body at a time.
inline constexpr std::size_t kStreamsMax = 64;
inline constexpr std::size_t kHeadBytesMax = 16U << 10;
inline constexpr std::chrono::seconds kIdleTimeout = 120s;
/// For a handshake, for a body to arrive once its head has, and for a client to take a response or one part
/// of a download.
inline constexpr std::chrono::seconds kTransferTimeout = 30s;
/// Of bodies that are arriving and responses that wait for their clients, on all connections together.
inline constexpr std::size_t kHeldBytesMax = 64U << 20;
/// The same for strangers, whose requests have no valid token. They take nothing from the others' share.
inline constexpr std::size_t kStrangersBytesMax = 16U << 20;

/// One thread makes every call, and the handler is called only from run().
class Daemon {
 public:
  /// Names a request until it is answered.
  using RequestKey = std::uint64_t;

  class Handler {
   public:
    struct Screening {
      std::optional<HttpResponse> refusal;
      bool has_token = false;  ///< If so, its connection is among the last to make room for another.
    };

    virtual ~Handler() = default;
    /// When a request's head has come. A refused request's body is read and dropped.
    virtual Screening screen(const HttpRequest& head) = 0;
    /// Returns nothing in order to call Daemon::respond() later.
    virtual std::optional<HttpResponse> handle(RequestKey key, const HttpRequest& request) = 0;
    /// A body has been sent up to its sequel. True if it will call Daemon::respond() with the rest.
    virtual bool go_on(RequestKey /*key*/, Question&& /*sequel*/) { return false; }
  };

  /// Those that take connections from one listener. Each has its share of kConnectionsMax and of the bytes
  /// held.
  struct Sharers {
    unsigned count = 1;
    std::shared_ptr<std::atomic<unsigned>> connections = std::make_shared<std::atomic<unsigned>>();
    std::shared_ptr<std::atomic<unsigned>> places = std::make_shared<std::atomic<unsigned>>();
    std::shared_ptr<std::atomic<Instant>> full_at = std::make_shared<std::atomic<Instant>>(kLongAgo);
  };

  /// Plain HTTP without a certificate.
  Daemon(const net::Descriptor& listener, const Sharers& sharers,
         std::shared_ptr<const Certificate> certificate, Handler& handler);
  Daemon(const Daemon&) = delete;
  /// Every request that the handler put off must have been responded to.
  ~Daemon();

  /// Call run() when this is readable, after respond(), and after patience() at the latest.
  [[nodiscard]] int descriptor() const { return handshakes_.descriptor(); }
  [[nodiscard]] Duration patience() const;
  /// Whether any request has been begun and not yet fully answered.
  [[nodiscard]] bool busy() const { return !exchanges_.empty(); }

  void run();
  void respond(RequestKey key, HttpResponse response);
  /// Refuses a request that only reads, and says so, if there is no room for its response.
  [[nodiscard]] bool refuse_if_full(RequestKey key);
  /// For connections from now on.
  void use(std::shared_ptr<const Certificate> certificate) { certificate_ = std::move(certificate); }

 private:
  struct Callbacks;

  struct Budget {
    std::size_t bytes_max = 0;
    std::size_t held_bytes = 0;

    [[nodiscard]] bool is_full() const { return held_bytes >= bytes_max; }
    [[nodiscard]] bool is_crowded() const { return held_bytes >= bytes_max / 4 * 3; }
    /// Enough that the next few in line need not wait for another sweep.
    [[nodiscard]] std::size_t bytes_to_free() const { return is_crowded() ? held_bytes - bytes_max / 2 : 0; }
  };
  struct Connection {
    std::shared_ptr<const Certificate> certificate;  ///< Kept for as long as TLS refers to it.
    Instant awaited_since;  ///< When the next move became the client's, or kNever while it is ours.
    Instant opened_at;
    net::Network network{};
    Instant unread_since = kNever;  ///< Of chunks that the library leaves in the socket.
    Budget* budget = nullptr;       ///< That of its latest request.
    std::size_t held_bytes = 0;
    bool has_token = false;
    bool in_exchange = false;
    const char* target_end = nullptr;  ///< The first NUL of its request's target, before that is decoded.
    bool in_chunks = false;            ///< A chunked body is arriving.
    bool ends_by_closing = false;      ///< A response is being sent whose end nothing else marks.
    bool closing = false;

    /// A stranger could talk for ever, so it earns nothing by talking.
    [[nodiscard]] Instant dispensable_since() const { return has_token ? awaited_since : opened_at; }
  };
  struct Exchange {
    RequestKey key = 0;
    MHD_Connection* connection = nullptr;
    HttpRequest request;
    bool only_reads = false;
    bool wants_head_only = false;
    bool takes_chunks = false;
    bool is_last = false;        ///< Nothing that follows on its connection is taken for a request.
    bool is_read = false;        ///< All of the request has come that ever will be read.
    std::size_t body_bytes = 0;  ///< Kept or not.
    std::optional<HttpResponse> response;
    Daemon* streamed_by = nullptr;
    std::size_t sent_bytes = 0;  ///< Of the body that `response` holds now, if it is streamed.
  };

  void opened(MHD_Connection* connection);
  void closed(MHD_Connection* connection);
  /// The next move is the client's, and until then we hold so many bytes for it.
  void await_client(MHD_Connection* connection, std::size_t bytes);
  static void hold(Connection& connection, std::size_t bytes);
  static void close(MHD_Connection* connection, Connection& state);
  void close_stuck(Instant now);
  /// Those that may lose their places, the first to do so first.
  std::vector<std::pair<MHD_Connection*, Connection*>> dispensable_at(Instant now);
  void close_stalled(Instant now);
  Exchange& begin(MHD_Connection* connection, HttpRequest head);

  Handler& handler_;
  std::shared_ptr<const Certificate> certificate_;
  Sharers sharers_;
  unsigned connections_max_;
  Budget backends_;
  Budget strangers_;
  bool awaits_chunks_ = false;        ///< As of the last sweep.
  Instant body_moved_at_ = kLongAgo;  ///< A backend's, in chunks.
  Instant next_sweep_ = kLongAgo;
  Instant flooded_until_ = kLongAgo;          ///< A stranger has had to make way lately.
  std::set<net::Network> backends_networks_;  ///< From which a token has come.
  bool makes_way_at_once_ = false;  ///< The last sweep closed a stranger, so the next need not wait.
  std::unordered_map<MHD_Connection*, Connection> connections_;
  std::unordered_map<RequestKey, Exchange> exchanges_;  ///< At most one for each connection.
  std::size_t streams_ = 0;
  Handshakes handshakes_;
  RequestKey next_key_ = 0;
  MHD_Daemon* daemon_ = nullptr;
};

/// Throws std::runtime_error if it cannot listen.
net::Descriptor listen_on(Address address);
std::uint16_t port_of(const net::Descriptor& socket);

/// For a body past kBodyBytesMax.
HttpResponse body_too_large();

}  // namespace tw::api
