#include "api/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gnutls/abstract.h>
#include <microhttpd.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "api/connection_info.h"
#include "api/request_head.h"
#include "api/routes.h"
#include "net/clock.h"
#include "net/descriptor.h"
#include "net/interfaces.h"
#include "net/socket_address.h"

namespace tw::api {
namespace {

/// Closing on a client that is still sending can destroy the response on its way, so up to this much of
/// an unwanted body is read first.
constexpr std::size_t kDroppedBytesMax = 16 * kBodyBytesMax;
/// How long a client may keep us waiting before it can lose its place to another.
constexpr Duration kGrace = 1s;
constexpr Duration kSweepPeriod = 100ms;
constexpr std::size_t kBackendsNetworksMax = 4096;
/// The kernel would otherwise take megabytes of an unread response, which no budget of ours would see.
constexpr int kUnsentBytesMax = 64 << 10;
constexpr Duration kLeastPatience = 2ms;
constexpr Duration kStuckAfter = 5ms;
/// Beside the head, the library keeps here a copy of its cookies, a record for each header, and the reply's
/// head.
constexpr std::size_t kPoolBytes = 3 * kHeadBytesMax;
/// No call takes more than two.
constexpr std::ptrdiff_t kParametersMax = 64;
/// A health check's response is smaller, and is never refused for want of room.
constexpr std::size_t kSmallResponseBytesMax = 1024;
constexpr std::size_t kChunkBytes = 16U << 10;
/// Of what a client offers we choose the cheapest, which are as sound as the rest: see
/// journal/http-server.md.
constexpr const char* kTlsPriorities =
    "NORMAL:-VERS-TLS1.0:-VERS-TLS1.1:%SERVER_PRECEDENCE:-CIPHER-ALL:+AES-128-GCM:+CHACHA20-POLY1305:+AES-"
    "256-GCM:+AES-128-CBC:+AES-256-CBC:-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1:+GROUP-ALL";

/// The disk and the games must never find the file descriptors used up.
unsigned affordable_connections() {
  rlimit descriptors{};
  net::checked(getrlimit(RLIMIT_NOFILE, &descriptors), "getrlimit");
  return static_cast<unsigned>(std::min<rlim_t>(kConnectionsMax, descriptors.rlim_cur / 2));
}

/// The library misses a client's close that arrives together with its last bytes. This signals it again.
void repeat_hang_up(MHD_Connection* connection) {
  pollfd watched{socket_of(connection), POLLRDHUP};
  if (poll(&watched, 1, 0) > 0) shutdown(watched.fd, SHUT_RD);
}

/// Whether the client would get a reset if the socket were closed now, as it is when the process dies.
void reset_on_close(MHD_Connection* connection, bool reset) {
  const linger how{.l_onoff = reset ? 1 : 0};
  setsockopt(socket_of(connection), SOL_SOCKET, SO_LINGER, &how, sizeof how);
}

/// The library ends every connection in good order, whatever SO_LINGER says. This leaves it nothing to end.
void reset_now(MHD_Connection* connection) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  static_cast<void>(connect(socket_of(connection), &nowhere, sizeof nowhere));
}

bool has_unread_bytes(MHD_Connection* connection) {
  int bytes = 0;
  return ioctl(socket_of(connection), FIONREAD, &bytes) == 0 && bytes > 0;
}

HttpResponse head_too_large() {
  return {.status = MHD_HTTP_REQUEST_HEADER_FIELDS_TOO_LARGE,
          .body = fmt::format("a request's line and headers may have up to {} bytes\n", kHeadBytesMax),
          .content_type = "text/plain"};
}

HttpResponse too_full() {
  return come_back(kUnavailable, "this relay holds too many unfinished requests and unread responses",
                   kGrace);
}

net::Network peers_network(MHD_Connection* connection) {
  net::SocketAddress peer{};
  socklen_t size = sizeof peer;
  return getpeername(socket_of(connection), &peer.any, &size) == 0 ? net::network_of(peer.address())
                                                                   : net::Network{};
}

MHD_Result send(MHD_Connection* connection, const HttpResponse& response, MHD_Response* body, bool is_last) {
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> out(body, MHD_destroy_response);
  if (!out) return MHD_NO;
  MHD_add_response_header(out.get(), "Content-Type", response.content_type.c_str());
  MHD_add_response_header(out.get(), "X-Content-Type-Options", "nosniff");
  MHD_add_response_header(out.get(), "Cache-Control", "no-store");
  if (is_last) MHD_add_response_header(out.get(), "Connection", "close");
  for (const auto& [name, value] : response.headers)
    MHD_add_response_header(out.get(), name.c_str(), value.c_str());
  return MHD_queue_response(connection, response.status, out.get());
}

}  // namespace

/// What the library calls. Returning MHD_NO closes the connection.
struct Daemon::Callbacks {
  static void on_connection(void* daemon, MHD_Connection* connection, void** /*state*/,
                            MHD_ConnectionNotificationCode event) {
    if (event == MHD_CONNECTION_NOTIFY_STARTED) {
      static_cast<Daemon*>(daemon)->opened(connection);
    } else {
      static_cast<Daemon*>(daemon)->closed(connection);
    }
  }

  /// If the parameters' records use up the pool, the library neither answers nor closes.
  static void* on_target(void* self, const char* target, MHD_Connection* connection) {
    const std::string_view text = target != nullptr ? target : "";
    static_cast<Daemon*>(self)->connections_.at(connection).target_end = text.data() + text.size();
    if (std::ranges::count(text, '&') >= kParametersMax) shutdown(socket_of(connection), SHUT_RDWR);
    return nullptr;
  }

  /// For the path, and each name and value of the query. A decoded NUL would cut them short, and a decoded
  /// slash would split a segment in two. Left as it came, such text names nothing.
  static std::size_t unescape(void* /*self*/, MHD_Connection* /*connection*/, char* text) {
    const bool is_safe = std::strstr(text, "%00") == nullptr && strcasestr(text, "%2f") == nullptr;
    return is_safe ? MHD_http_unescape(text) : std::strlen(text);
  }

  /// Comes for the head, for each piece of the body, and then once a turn until there is a response.
  static MHD_Result on_request(void* self, MHD_Connection* connection, const char* path, const char* method,
                               const char* version, const char* piece, std::size_t* piece_bytes,
                               void** state) {
    Daemon& daemon = *static_cast<Daemon*>(self);
    if (*state == nullptr) {
      Exchange& exchange = daemon.begin(connection, read_head(connection, method, path));
      *state = &exchange;
      exchange.is_read = !wants_body(daemon, exchange, method, version);
      return exchange.is_read ? serve(daemon, exchange) : MHD_YES;
    }
    Exchange& exchange = *static_cast<Exchange*>(*state);
    if (*piece_bytes != 0) return take(daemon, exchange, {piece, std::exchange(*piece_bytes, 0)});
    // A connection that is suspended in the turn that read it is read again on resuming, and the library
    // drops it there if the client has closed its sending half. So the handler gets it a turn later.
    if (!std::exchange(exchange.is_read, true) && !exchange.response) return MHD_YES;
    return serve(daemon, exchange);
  }

  /// If not, the response goes out at once, and the library closes the connection after it.
  static bool wants_body(Daemon& daemon, Exchange& exchange, const char* method, std::string_view version) {
    MHD_Connection* const connection = exchange.connection;
    exchange.takes_chunks = version != MHD_HTTP_VERSION_1_0;
    if (head_bytes(connection) > kHeadBytesMax) {
      exchange.response = head_too_large();
    } else if (daemon.connections_.at(connection).target_end + 1 != version.data()) {
      exchange.response = error_response(kInvalidRequest, "the request's target holds a NUL byte");
    } else if (const std::optional<std::string_view> fault = fault_of_head(connection, method, version)) {
      exchange.response = error_response(kInvalidRequest, *fault);
    } else if (declared_body_bytes(connection) > kDroppedBytesMax) {
      if (!exchange.response) exchange.response = body_too_large();
    } else {
      // The library reads chunks loosely, and can get stuck in them. No stranger's call needs a body.
      Connection& state = daemon.connections_.at(connection);
      const bool chunked = has_chunked_body(connection);
      state.in_chunks = chunked && state.budget == &daemon.backends_;
      // It also takes some lines for the head's end that are none, which leaves no trace that we could
      // refuse.
      exchange.is_last = state.budget == &daemon.strangers_ || has_doubtful_end(connection, method, version);
      return !chunked || state.in_chunks;
    }
    return false;
  }

  static MHD_Result serve(Daemon& daemon, Exchange& exchange) {
    Connection& state = daemon.connections_.at(exchange.connection);
    state.in_chunks = false;
    if (!exchange.response) {
      hold(state, 0);
      exchange.response = daemon.handler_.handle(exchange.key, std::exchange(exchange.request, {}));
      if (exchange.response && exchange.response->body.size() > kSmallResponseBytesMax &&
          state.budget == &daemon.strangers_ && state.budget->is_full())
        exchange.response = too_full();
    }
    if (exchange.response)
      return exchange.response->sequel ? stream(daemon, exchange) : answer(daemon, exchange);
    suspend(daemon, exchange.connection);
    return MHD_YES;
  }

  static void suspend(Daemon& daemon, MHD_Connection* connection) {
    daemon.connections_.at(connection).awaited_since = kNever;
    MHD_suspend_connection(connection);
  }

  /// The exchange outlives the library's use of the body.
  static MHD_Result answer(Daemon& daemon, Exchange& exchange) {
    HttpResponse& response = *exchange.response;
    daemon.await_client(exchange.connection, response.body.size());
    return send(
        exchange.connection, response,
        MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_PERSISTENT),
        exchange.is_last);
  }

  static MHD_Result stream(Daemon& daemon, Exchange& exchange) {
    if (daemon.streams_ >= kStreamsMax) {
      exchange.response = come_back(kUnavailable, "this relay has too many downloads open", 1s);
      return answer(daemon, exchange);
    }
    ++daemon.streams_;
    exchange.streamed_by = &daemon;
    MHD_Response* const body =
        MHD_create_response_from_callback(MHD_SIZE_UNKNOWN, kChunkBytes, &on_body, &exchange, nullptr);
    if (body != nullptr && exchange.wants_head_only) {
      // Otherwise the library would send the last chunk of the body that it leaves out.
      MHD_set_response_options(body, MHD_RF_HTTP_VERSION_1_0_ONLY, MHD_RO_END);
    } else if (!exchange.takes_chunks) {
      mark_unfinished(exchange, true);
    }
    return send(exchange.connection, *exchange.response, body, exchange.is_last);
  }

  /// Without chunks, only a reset can tell the client that a body is not whole.
  static void mark_unfinished(const Exchange& exchange, bool unfinished) {
    exchange.streamed_by->connections_.at(exchange.connection).ends_by_closing = unfinished;
    reset_on_close(exchange.connection, unfinished);
  }

  static ssize_t break_off(const Exchange& exchange) {
    if (!exchange.takes_chunks) reset_now(exchange.connection);
    return MHD_CONTENT_READER_END_WITH_ERROR;
  }

  /// An error leaves out the last chunk, which tells the client that the body is not whole.
  static ssize_t on_body(void* state, std::uint64_t /*offset*/, char* buffer, std::size_t room) {
    Exchange& exchange = *static_cast<Exchange*>(state);
    HttpResponse& part = *exchange.response;
    if (part.status != MHD_HTTP_OK) return break_off(exchange);
    if (const std::size_t copied = part.body.copy(buffer, room, exchange.sent_bytes); copied > 0) {
      exchange.streamed_by->await_client(exchange.connection, part.body.size());
      exchange.sent_bytes += copied;
      return static_cast<ssize_t>(copied);
    }
    if (!part.sequel) {
      if (!exchange.takes_chunks) mark_unfinished(exchange, false);
      return MHD_CONTENT_READER_END_OF_STREAM;
    }
    if (!exchange.streamed_by->handler_.go_on(exchange.key, std::move(*part.sequel)))
      return break_off(exchange);
    suspend(*exchange.streamed_by, exchange.connection);
    return 0;
  }

  static MHD_Result take(Daemon& daemon, Exchange& exchange, std::string_view piece) {
    Connection& state = daemon.connections_.at(exchange.connection);
    state.unread_since = kNever;
    if (state.in_chunks) daemon.body_moved_at_ = net::now();
    exchange.body_bytes += piece.size();
    if (!exchange.response && exchange.body_bytes > kBodyBytesMax) exchange.response = body_too_large();
    const bool keeps = exchange.request.method == "POST";
    if (!exchange.response && keeps && state.budget->is_full()) exchange.response = too_full();
    if (exchange.response) {
      std::string{}.swap(exchange.request.body);
    } else if (keeps) {
      exchange.request.body += piece;
    }
    hold(state, exchange.request.body.size());
    return exchange.body_bytes <= kDroppedBytesMax ? MHD_YES : MHD_NO;
  }

  static void on_completed(void* self, MHD_Connection* connection, void** state,
                           MHD_RequestTerminationCode /*how*/) {
    if (*state == nullptr) return;
    Daemon& daemon = *static_cast<Daemon*>(self);
    const Exchange& exchange = *static_cast<Exchange*>(std::exchange(*state, nullptr));
    if (exchange.streamed_by != nullptr) --daemon.streams_;
    daemon.exchanges_.erase(RequestKey{exchange.key});
    daemon.await_client(connection, 0);
    daemon.connections_.at(connection).in_exchange = false;
  }

  /// The library wants a source of certificates, but opened() gives each connection its own.
  static int no_certificate(gnutls_session_t, const gnutls_datum_t*, int, const gnutls_pk_algorithm_t*, int,
                            gnutls_pcert_st**, unsigned*, gnutls_privkey_t*) {
    return -1;
  }
};

Daemon::Daemon(const net::Descriptor& listener, const Sharers& sharers,
               std::shared_ptr<const Certificate> certificate, Handler& handler)
    : handler_(handler),
      certificate_(std::move(certificate)),
      sharers_(sharers),
      connections_max_(affordable_connections() / sharers.count),
      backends_{kHeldBytesMax / sharers.count},
      strangers_{kStrangersBytesMax / sharers.count} {
  // clang-format off
  daemon_ = MHD_start_daemon(
      MHD_USE_EPOLL | MHD_ALLOW_SUSPEND_RESUME | (certificate_ ? MHD_USE_TLS : 0), 0, nullptr, nullptr,
      &Callbacks::on_request, this,
      MHD_OPTION_LISTEN_SOCKET, net::checked(fcntl(listener.get(), F_DUPFD_CLOEXEC, 0), "fcntl"),
      MHD_OPTION_CONNECTION_LIMIT, connections_max_,
      MHD_OPTION_CONNECTION_MEMORY_LIMIT, kPoolBytes,
      MHD_OPTION_CONNECTION_TIMEOUT, static_cast<unsigned>(kIdleTimeout.count()),
      MHD_OPTION_NOTIFY_CONNECTION, &Callbacks::on_connection, this,
      MHD_OPTION_URI_LOG_CALLBACK, &Callbacks::on_target, this,
      MHD_OPTION_UNESCAPE_CALLBACK, &Callbacks::unescape, this,
      MHD_OPTION_NOTIFY_COMPLETED, &Callbacks::on_completed, this,
      MHD_OPTION_HTTPS_CERT_CALLBACK, &Callbacks::no_certificate,
      MHD_OPTION_HTTPS_PRIORITIES, kTlsPriorities,
      MHD_OPTION_END);
  // clang-format on
  if (daemon_ == nullptr) throw std::runtime_error("cannot start the HTTP server");
  *sharers_.places += connections_max_;
  handshakes_.also_watch(MHD_get_daemon_info(daemon_, MHD_DAEMON_INFO_EPOLL_FD)->epoll_fd);
}

Daemon::~Daemon() {
  for (const auto& [connection, state] : connections_) {
    if (state.ends_by_closing) reset_now(connection);
  }
  handshakes_.wake_all();
  MHD_stop_daemon(daemon_);
}

Duration Daemon::patience() const {
  if (makes_way_at_once_ && connections_.size() >= connections_max_) return {};
  MHD_UNSIGNED_LONG_LONG wait_ms = 0;
  const bool crowded =
      backends_.is_crowded() || strangers_.is_crowded() || connections_.size() >= connections_max_;
  const Duration most = crowded ? kSweepPeriod : kGrace;
  if (MHD_get_timeout(daemon_, &wait_ms) == MHD_NO) return most;
  // The library says never to wait while it is stuck in a chunked body. What a client sends wakes us anyway.
  // While a body moves, the library may be right: it reads one TLS record a turn.
  const bool may_be_stuck = awaits_chunks_ && net::now() >= body_moved_at_ + kStuckAfter;
  const Duration least = may_be_stuck ? kLeastPatience : Duration{};
  return std::clamp<Duration>(std::chrono::milliseconds(wait_ms), least, most);
}

void Daemon::run() {
  const Instant now = net::now();
  const bool sweeps = now >= next_sweep_ || (makes_way_at_once_ && connections_.size() >= connections_max_);
  if (sweeps) {
    next_sweep_ = now + kSweepPeriod;
    close_stalled(now);
  }
  // At its limit the library stops listening, and only starts again in the turn after one has closed.
  const bool was_full = connections_.size() >= connections_max_;
  handshakes_.wake_those_with_news();
  MHD_run(daemon_);
  if (was_full) MHD_run(daemon_);
  handshakes_.suspend_unfinished();
  if (sweeps) close_stuck(now);  // Only now: the bytes that woke us were unread too.
}

void Daemon::respond(RequestKey key, HttpResponse response) {
  Exchange& exchange = exchanges_.at(key);  // The library never closes a suspended connection.
  hold(connections_.at(exchange.connection), response.body.size());
  exchange.response = std::move(response);
  exchange.sent_bytes = 0;
  MHD_resume_connection(exchange.connection);
}

bool Daemon::refuse_if_full(RequestKey key) {
  const Exchange& exchange = exchanges_.at(key);
  if (!backends_.is_full() || !exchange.only_reads || exchange.streamed_by != nullptr) return false;
  respond(key, too_full());
  return true;
}

void Daemon::opened(MHD_Connection* connection) {
  ++*sharers_.connections;
  connections_[connection] = {.certificate = certificate_,
                              .awaited_since = net::now(),
                              .opened_at = net::now(),
                              .network = peers_network(connection),
                              .budget = &strangers_};
  if (!certificate_) return;
  gnutls_credentials_set(session_of(connection), GNUTLS_CRD_CERTIFICATE, certificate_->credentials());
  handshakes_.begin(connection);
}

void Daemon::closed(MHD_Connection* connection) {
  hold(connections_.at(connection), 0);
  handshakes_.forget(connection);
  connections_.erase(connection);
  --*sharers_.connections;
}

void Daemon::await_client(MHD_Connection* connection, std::size_t bytes) {
  Connection& state = connections_.at(connection);
  state.awaited_since = net::now();
  hold(state, bytes);
}

void Daemon::hold(Connection& connection, std::size_t bytes) {
  connection.budget->held_bytes += bytes - std::exchange(connection.held_bytes, bytes);
}

void Daemon::close(MHD_Connection* connection, Connection& state) {
  state.closing = true;
  if (state.ends_by_closing) reset_now(connection);
  shutdown(socket_of(connection), SHUT_RDWR);
}

/// Given a chunk's size line that fills its buffer, the library reads no more, and keeps the connection.
void Daemon::close_stuck(Instant now) {
  awaits_chunks_ = false;
  for (auto& [connection, state] : connections_) {
    if (!state.in_chunks || state.closing) continue;
    awaits_chunks_ = true;
    state.unread_since = has_unread_bytes(connection) ? std::min(state.unread_since, now) : kNever;
    if (now - state.unread_since >= kGrace) close(connection, state);
  }
}

/// A newcomer waits in the kernel's queue behind all strangers that came before it. So in a flood, only those
/// from where backends are get their grace.
std::vector<std::pair<MHD_Connection*, Daemon::Connection*>> Daemon::dispensable_at(Instant now) {
  std::vector<std::pair<MHD_Connection*, Connection*>> dispensable;
  std::map<net::Network, std::int64_t> strangers_from;
  for (auto& [connection, state] : connections_) {
    if (state.closing) continue;
    if (!state.has_token) ++strangers_from[state.network];
    const bool has_grace =
        state.has_token || now >= flooded_until_ || backends_networks_.contains(state.network);
    if (!has_grace || now - state.dispensable_since() >= kGrace) dispensable.emplace_back(connection, &state);
  }
  std::ranges::sort(dispensable, {}, [&](const auto& one) {
    const Connection& state = *one.second;
    // Those that have had their grace go first, or a flood from many addresses would cost a backend's
    // handshakes.
    const bool is_new = now - state.dispensable_since() < kGrace;
    const std::int64_t held = is_new ? strangers_from.at(state.network) : 0;
    const bool holds_many = held > connections_max_ / 8;
    return std::tuple{state.has_token, is_new, holds_many ? -held : 0, state.dispensable_since()};
  });
  return dispensable;
}

/// Otherwise clients that say nothing, or say it slowly, or do not listen, could keep every backend out. The
/// library's own time-out starts again at every byte.
void Daemon::close_stalled(Instant now) {
  const auto dispensable = dispensable_at(now);
  const auto is_open_stranger = [](const auto& one) { return !one.second.closing && !one.second.has_token; };
  const auto new_strangers = static_cast<std::size_t>(
      std::ranges::count_if(connections_, is_open_stranger) -
      std::ranges::count_if(dispensable, [](const auto& one) { return !one.second->has_token; }));
  makes_way_at_once_ = false;

  // Enough goes that the next few in line need not wait for another sweep.
  std::size_t places_wanted = connections_.size() >= connections_max_ ? connections_max_ / 8 + 1 : 0;
  const bool all_are_full = *sharers_.connections >= *sharers_.places;
  if (all_are_full) *sharers_.full_at = now;
  // In a flood some thread has nearly always just made room, and would otherwise get all the newcomers.
  const bool were_full = now < sharers_.full_at->load() + kGrace;
  std::size_t backends_bytes_wanted = backends_.bytes_to_free();
  std::size_t strangers_bytes_wanted = strangers_.bytes_to_free();
  for (const auto& [connection, state] : dispensable) {
    const Duration waited = now - state->awaited_since;
    const bool hoards = state->held_bytes != 0 && waited >= kGrace;
    if (hoards) repeat_hang_up(connection);
    std::size_t& bytes_wanted = state->budget == &backends_ ? backends_bytes_wanted : strangers_bytes_wanted;
    const bool overdue =
        (state->in_exchange || handshakes_.is_waiting(connection)) && waited > kTransferTimeout;
    // Nobody makes way while another thread has a place, nor a backend if a stranger's will soon be free.
    const bool in_the_way =
        state->has_token ? all_are_full && places_wanted > new_strangers : were_full && places_wanted > 0;
    if (!overdue && !in_the_way && !(hoards && bytes_wanted != 0)) continue;
    if (in_the_way && !state->has_token) {
      flooded_until_ = now + kGrace;
      makes_way_at_once_ = true;
    }
    places_wanted -= std::min<std::size_t>(places_wanted, 1);
    bytes_wanted -= std::min(bytes_wanted, state->held_bytes);
    close(connection, *state);
  }
}

Daemon::Exchange& Daemon::begin(MHD_Connection* connection, HttpRequest head) {
  Connection& state = connections_.at(connection);
  Handler::Screening screening = handler_.screen(head);
  state.has_token = state.has_token || screening.has_token;
  state.budget = screening.has_token ? &backends_ : &strangers_;
  if (screening.has_token && backends_networks_.insert(state.network).second &&
      backends_networks_.size() > kBackendsNetworksMax)
    backends_networks_ = {state.network};
  state.in_exchange = true;
  state.unread_since = kNever;
  state.awaited_since = net::now();
  // Health checks need no token and little room, and must still be answered.
  const bool only_reads = screening.has_token && head.method == "GET";
  if (only_reads && backends_.is_full() && !screening.refusal) screening.refusal = too_full();
  const bool wants_head_only = head.method == "HEAD";
  const RequestKey key = next_key_++;
  return exchanges_[key] = {.key = key,
                            .connection = connection,
                            .request = std::move(head),
                            .only_reads = only_reads,
                            .wants_head_only = wants_head_only,
                            .response = std::move(screening.refusal)};
}

/// Ours and not the library's, so that a failure has a cause and a restart finds its port free.
net::Descriptor listen_on(Address address) {
  address = net::bindable(address);
  const std::string what = "cannot serve the API on " + address.to_string();
  const auto local = net::SocketAddress::of(address);
  net::Descriptor listener(
      net::checked(socket(local.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), what));
  const auto set = [&](int level, int option, int value) {
    net::checked(setsockopt(listener.get(), level, option, &value, sizeof value), what);
  };
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytesMax);
  if (!address.is_v4()) set(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  net::checked(bind(listener.get(), &local.any, local.size()), what);
  net::checked(listen(listener.get(), kConnectionsMax), what);
  return listener;
}

std::uint16_t port_of(const net::Descriptor& socket) {
  net::SocketAddress local{};
  socklen_t size = sizeof local;
  net::checked(getsockname(socket.get(), &local.any, &size), "getsockname");
  return local.address().port;
}

HttpResponse body_too_large() {
  return error_response(kTooLarge, fmt::format("a body may have up to {} bytes", kBodyBytesMax));
}

}  // namespace tw::api
