// A relay and its gateway's process.
#include "net/process_tree.h"
#include "net/socket_port.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

class GatewayProcess : public Program {
 protected:
  static constexpr const char* kRelay = "paris-1";

  void SetUp() override {
    Program::SetUp();
    // A gateway needs its port for both TCP and UDP, so a claim can only make its host unique.
    const std::uint16_t claim = ports_.tcp();
    bind_ = Address::from_v4(
        {127, 1, static_cast<std::uint8_t>(claim >> 8), static_cast<std::uint8_t>(claim)}, 7443);
    certify();
    file_.relays.front().gateway = {bind_.to_string(), bind_, files_};
    write_mesh_file(file_, path_, IfExists::kReplace);
  }

  void certify(std::string_view key = "ec -pkeyopt ec_paramgen_curve:P-256") {
    const std::string address = bind_.to_string();
    const std::string command = fmt::format(
        "openssl req -x509 -nodes -newkey {} -subj /CN=gateway -addext subjectAltName=IP:{} -out '{}' "
        "-keyout '{}' 2>/dev/null",
        key, address.substr(0, address.find(':')), files_.certificate.string(), files_.key.string());
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }

  /// Whether it answers a client that trusts only that certificate.
  bool serves(const fs::path& certificate) {
    constexpr int kUpgradeRequired = 426;
    return api::Client({.url = "https://" + bind_.to_string(), .ca_file = certificate}).get("/").status ==
           kUpgradeRequired;
  }
  bool serves() { return serves(files_.certificate); }

  static std::string about(pid_t process, std::string_view file) {
    return contents(fmt::format("/proc/{}/{}", process, file));
  }

  pid_t gateway() {
    for (const pid_t child : net::descendants_of(relays_.at(kRelay).pid())) {
      if (about(child, "comm") == "tw-gateway\n") return child;
    }
    throw std::runtime_error("the relay has no process for its gateway");
  }

  bool comes_to_report(const std::string& sample) {
    return eventually([&] {
      std::ostringstream metrics;
      client(kRelay).download("/metrics", metrics);
      return metrics.str().find("\ntidewater_" + sample + "\n") != std::string::npos;
    });
  }

  bool comes_to_log(const std::string& text) {
    return eventually([&] { return contents(folder_ / kRelay).find(text) != std::string::npos; });
  }

  Address bind_;
  TlsFiles files_{folder_ / "gateway.pem", folder_ / "gateway.key"};
};

TEST_F(GatewayProcess, F700AnAbortEndsNoMatchAndTheNextProcessHasTheLastCertificateThatWasReloaded) {
  start_relays();
  const std::string match = create();
  certify("rsa:2048");
  EXPECT_EQ(reload(kRelay), "");
  EXPECT_TRUE(serves());
  EXPECT_TRUE(comes_to_report("gateway_failed_handshakes_total 1"));
  fs::rename(files_.certificate, folder_ / "reloaded.pem");
  certify();

  kill(gateway(), SIGABRT);
  EXPECT_TRUE(comes_to_log("gateway_restarts cause=\"the gateway's process died of signal 6\""));
  EXPECT_TRUE(comes_to_report("gateway_restarts_total 1"));
  EXPECT_TRUE(eventually([&] { return serves(folder_ / "reloaded.pem"); }));
  EXPECT_TRUE(comes_to_report("gateway_failed_handshakes_total 2"));
  EXPECT_EQ(relays_.at(kRelay).ending(), std::nullopt);
  finish(match);
}

TEST_F(GatewayProcess, F731AReloadKeepsTheOldCertificateIfNoPlayerCouldUseTheNewKey) {
  start_relays();
  fs::rename(files_.certificate, folder_ / "old.pem");
  certify("ed25519");
  fs::rename(files_.certificate, folder_ / "authority.pem");
  fs::rename(files_.key, folder_ / "authority.key");
  const std::string signed_so =
      fmt::format("rsa:2048 -CA '{0}/authority.pem' -CAkey '{0}/authority.key'", (folder_ / ".").string());
  for (const auto& [key, why] : {std::pair<std::string, std::string>{"ed25519", "RSA nor ECDSA"},
                                 {"rsa-pss", "RSA nor ECDSA"},
                                 {signed_so, "signed with EdDSA"},
                                 {"ec -pkeyopt ec_paramgen_curve:P-521", "P-256 or P-384"},
                                 {"rsa:2048 -addext nsComment=" + std::string(17'000, 'a'), "its chain"}}) {
    certify(key);
    EXPECT_THAT(reload(kRelay), HasSubstr(why));
    EXPECT_TRUE(serves(folder_ / "old.pem"));
  }
}

TEST_F(GatewayProcess, OneThatHangsIsReplaced) {
  start_relays();
  kill(gateway(), SIGSTOP);
  EXPECT_TRUE(comes_to_log("stopped answering"));
  EXPECT_TRUE(eventually([&] { return serves(); }));
}

TEST_F(GatewayProcess, ItTakesNoSignalThatIsMeantForItsRelayAndEndsWithTheDrain) {
  start_relays();
  const pid_t first = gateway();
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) kill(first, signal);
  EXPECT_TRUE(serves());
  EXPECT_EQ(gateway(), first);
  relays_.at(kRelay).signal(SIGTERM);
  EXPECT_TRUE(eventually([&] { return relays_.at(kRelay).ending() == kSuccess; }));
  EXPECT_EQ(about(first, "cmdline"), "");
  EXPECT_THAT(contents(folder_ / kRelay), Not(HasSubstr("gateway_restarts")));
}

TEST_F(GatewayProcess, ItDiesWithItsRelayEvenIfItHangs) {
  start_relays();
  const pid_t first = gateway();
  kill(first, SIGSTOP);
  relays_.at(kRelay).signal(SIGKILL);
  EXPECT_TRUE(eventually([&] { return about(first, "cmdline").empty(); }));
}

TEST_F(GatewayProcess, ItHasNoneOfItsRelaysFilesVariablesOrPowers) {
  start_relays();
  const pid_t child = gateway();
  EXPECT_THAT('\0' + about(child, "environ"), Not(HasSubstr(std::string("\0PATH=", 6))));
  EXPECT_THAT(about(child, "status"), HasSubstr("CapPrm:\t0000000000000000\n"));
  EXPECT_THAT(about(child, "status"), HasSubstr("Seccomp:\t2\n"));
  for (const auto& open : fs::directory_iterator(fmt::format("/proc/{}/fd", child))) {
    if (open.path().filename() == "2") continue;
    EXPECT_THAT(fs::read_symlink(open).string(), ContainsRegex("^socket:|eventpoll|^/dev/null"));
  }
}

TEST_F(GatewayProcess, ARelayWhoseGatewayCannotListenSaysSoAndDoesNotStart) {
  const std::unique_ptr<net::Port> taken = net::open_socket_port(bind_);
  const Outcome outcome = run({"relay", "--name", kRelay});
  EXPECT_EQ(outcome.ending, kFailure);
  EXPECT_THAT(outcome.output, HasSubstr("cannot listen on UDP " + bind_.to_string()));
}

}  // namespace
}  // namespace tw::cli
