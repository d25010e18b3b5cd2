// `tidewater`: the relay, and the operator's commands.
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <future>

#include "cli/backend_commands.h"
#include "cli/commands.h"
#include "cli/data_commands.h"
#include "cli/output.h"
#include "cli/recording_commands.h"
#include "cli/states_command.h"
#include "cli/words.h"
#include "config/discretion.h"
#include "game/check/check.h"
#include "gateway/child.h"
#include "relay/watcher.h"

namespace tw::cli {
namespace {

constexpr int kFailed = 1;
constexpr int kBadUsage = 2;

/// Where the command line's values land. Only one command runs, so they share it.
struct Arguments {
  Target target;
  NewMesh new_mesh;
  GameCheckRequest game_check;
  GameEntry game;
  std::filesystem::path file;
  OrderArguments order;
  EndingsArguments endings;
  toml::table join;
  std::string operand;
  std::string creation_id;
  std::string standby;
  bool flag = false;
  bool give_up_seats = false;
};

/// Not CLI11's `envname`: that also fills in the options of commands that do not run, over what was typed.
std::string environment(const char* name) {
  const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no thread has started.
  return value != nullptr ? value : "";
}

CLI::Option* add_mesh_option(CLI::App& command, Target& target) {
  return command.add_option("--mesh", target.mesh, "The mesh file [$TIDEWATER_MESH, or else mesh.toml]")
      ->type_name("FILE");
}

void add_trust_option(CLI::App& command, Target& target) {
  command
      .add_option("--ca-file", target.ca_file, "Certificate authorities to trust for HTTPS [the system's]")
      ->type_name("FILE");
}

/// A command that calls a relay's API.
CLI::App& add_call(CLI::App& parent, const std::string& name, const std::string& description,
                   Target& target) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_mesh_option(command, target);
  auto* relay =
      command.add_option("--relay", target.relay, "The relay to use, by its name")->type_name("NAME");
  command
      .add_option("--api", target.url,
                  "A relay's URL. The token comes from TIDEWATER_TOKEN, or else the mesh file")
      ->type_name("URL")
      ->excludes(relay);
  add_trust_option(command, target);
  return command;
}

/// Each lands in `options` under the key that it has in a mesh file.
void add_join_options(CLI::App& relay, toml::table& options) {
  const auto key_of = [](std::string name) {
    std::ranges::replace(name, '-', '_');
    return name.substr(2);
  };
  CLI::Option* join = nullptr;
  const auto file_under_join = [&](CLI::Option* option) {
    return (join != nullptr ? option->needs(join) : option)
        ->group("To join a mesh, with no mesh file and no disk");
  };
  const auto add = [&]<class Value>(const std::string& name, const Value& /*type*/, const std::string& help) {
    const auto keep = [&options, key = key_of(name)](const Value& value) {
      if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) {
        options.insert(key, value);
      } else {
        toml::array values;
        values.insert(values.cend(), value.begin(), value.end());
        options.insert(key, std::move(values));
      }
    };
    return file_under_join(relay.add_option_function<Value>(name, keep, help));
  };
  const auto add_flag = [&](const std::string& name, const std::string& help) {
    file_under_join(relay.add_flag_callback(
        name, [&options, key = key_of(name)] { options.insert(key, true); }, help));
  };
  const std::string text;
  join =
      add("--join", std::vector<std::string>{}, "The trunk addresses of one or more relays of the mesh file")
          ->delimiter(',');
  add("--secret-file", text, "A file with the mesh's secret, or during a rotation both. It is watched");
  add("--public-key", text, "That of the mesh's signing key [whichever the first answer has]");
  add("--site", text, "The name of its site, as in the mesh file");
  add("--address", text, "Where players reach it. It uses threads + 1 ports");
  add("--trunk-address", text, "Where other relays reach it [its address]");
  add("--bind", text, "Where it listens [its address]");
  add("--trunk-bind", text, "Where it listens for other relays [as for players]");
  add("--threads", std::int64_t{}, "How many threads run matches [1]");
  add("--cpus", std::vector<std::int64_t>{}, "The CPUs to pin its threads to, one for each")->delimiter(',');
  add_flag("--entry", "Be an entry relay, which forwards players and runs no match");
  add("--api", text, "Where its API listens [nowhere]");
  add_flag("--api-plain-http", "Allow an API without TLS beyond loopback");
  add("--tls-certificate", text, "A PEM file with the API's certificate chain. SIGHUP reads it again");
  add("--tls-key", text, "A PEM file with that certificate's key");
  add("--egress-mbit-s", double{}, "The most that it may send to players, in Mbit/s [no limit]");
  add("--datagrams-s", std::int64_t{},
      "The datagrams a second that its machine is allowed, in and out together");
  add("--io", text, "How it uses the network: sockets, auto or xdp [sockets]");
  add("--interface", text, "The network interface for AF_XDP, which --io xdp requires");
}

/// The relay's cipher library has no routines for a processor without them.
void require_cipher_instructions() {
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2"))
    return;
  throw std::runtime_error(
      "a relay needs a processor with AES-NI, PCLMULQDQ and SSE4.2; "
      "give a virtual machine its host's model of processor");
}

void add_relay_commands(CLI::App& app, Arguments& args) {
  CLI::App& relay =
      *app.add_subcommand("relay", "Run a relay. SIGHUP reloads its mesh file, and SIGTERM drains it");
  auto* const mesh = add_mesh_option(relay, args.target);
  auto* const name = relay.add_option(
      "--name", args.operand,
      "Which relay of the mesh file this is, or any name for a joined one [$TIDEWATER_RELAY]");
  add_join_options(relay, args.join);
  relay.callback([&args, mesh, name] {
    require_cipher_instructions();
    if (name->count() == 0) args.operand = environment("TIDEWATER_RELAY");
    if (args.join.empty()) {
      if (args.operand.empty()) throw CLI::RequiredError("--name");
      return run_relay(args.target.mesh, args.operand);
    }
    if (mesh->count() != 0) throw CLI::ExcludesError("--join", "--mesh");
    if (!args.operand.empty()) args.join.insert("name", args.operand);
    run_joined_relay(read_join_options(TomlTable::of_options(args.join)));
  });

  CLI::App& status = add_call(app, "status", "Show a relay, and the mesh as it sees it", args.target);
  status.add_flag("--json", args.flag, "Print the API's reply");
  status.callback([&] { print_status(args.target, args.flag); });

  CLI::App& leave = add_call(app, "drain", "Make a relay hand its matches over and exit", args.target);
  leave.add_flag("--wait", args.flag, "Return once it has exited");
  leave.add_flag("--give-up-seats", args.give_up_seats,
                 "Do not wait for matches that have fallen silent. Any that is only cut off may be lost");
  leave.callback([&] { drain(args.target, args.flag, args.give_up_seats); });
}

void add_data_commands(CLI::App& app, Arguments& args) {
  const auto add = [&](const std::string& name, const std::string& description) -> CLI::App& {
    CLI::App& command = *app.add_subcommand(name, description);
    add_mesh_option(command, args.target);
    command.add_option("--relay", args.target.relay, "A relay whose data folder is on this machine")
        ->type_name("NAME")
        ->required();
    return command;
  };
  CLI::App& save = add("backup", "Copy a relay's results and recordings, whether or not it is running");
  save.add_option("folder", args.file, "The folder to make, which must not exist yet")->required();
  save.add_flag("--without-recordings", args.flag, "Leave the recordings out");
  save.callback([&] { back_up(args.target, args.file, args.flag); });

  CLI::App& load = add("restore", "Put a backup into the data folder of a relay that is stopped");
  load.add_option("folder", args.file, "One that `tidewater backup` made of this relay")->required();
  load.add_flag("--for-earlier-release", args.flag,
                "Also replace its recordings and its file `layout`, which that release may not read");
  load.callback([&] { restore(args.target, args.file, args.flag); });

  CLI::App& consent =
      add("give-up", "Name the results for which a relay refuses the mesh file, and give them up");
  add_trust_option(consent, args.target);
  consent.add_flag("--yes", args.flag, "Do it. Without this, nothing is changed");
  consent.callback([&] { give_up(args.target, args.flag); });
}

void add_mesh_commands(CLI::App& app, Arguments& args) {
  CLI::App& mesh = *app.add_subcommand("mesh", "Write or check a mesh file")->require_subcommand(1);

  CLI::App& fresh = *mesh.add_subcommand(
      "new", "Write a mesh file with fresh secrets, and one relay on loopback for each site");
  fresh.add_option("file", args.new_mesh.path, "The file to write, which must not exist yet")->required();
  fresh.add_option("sites", args.new_mesh.sites, "The names of the sites")->required()->delimiter(',');
  fresh.add_option("--threads", args.new_mesh.threads, "How many threads each relay has [1]")
      ->check(CLI::Range(1, int{kRelayThreadsMax}));
  fresh.add_option("--port", args.new_mesh.first_port, "The first relay's port [7000]")
      ->check(CLI::Range(1, 65535));
  fresh.callback([&] { new_mesh(args.new_mesh); });

  CLI::App& check =
      *mesh.add_subcommand("check", "Report what is wrong with a mesh, or would be after a failure");
  add_mesh_option(check, args.target);
  add_trust_option(check, args.target);
  check.add_flag("--offline", args.flag, "Check the file and its games, and ask no relay");
  check.callback([&] {
    if (!check_mesh(args.target, args.flag)) throw CLI::RuntimeError(kFailed);
  });
}

void add_order_commands(CLI::App& match, Arguments& args) {
  const auto order = [&](const std::string& verb, const std::string& description) -> CLI::App& {
    CLI::App& command = add_call(match, verb, description, args.target);
    command.add_option("match", args.operand, "The match's id")->required();
    if (verb != "command" && verb != "fill")
      command.add_option("player", args.order.player, "The player's position in the match, from 0")
          ->required();
    command
        .add_option("--order-id", args.order.order_id,
                    "Your own name for this order, so that a repeat is not applied again [random]")
        ->check(utf8());
    command.callback([&args, verb] { give_order(args.target, args.operand, verb, args.order); });
    return command;
  };
  order("kick", "Put a player out of a match, and revoke its ticket");
  order("reissue", "Revoke a player's ticket, and print a new one");
  CLI::App& replace = order("replace", "Give a player's place to another, and print the newcomer's ticket");
  CLI::App& fill = order("fill", "Give an open place to a newcomer, and print its ticket");
  fill.add_option("--team", args.order.team, "The team that the newcomer joins [any]");
  fill.add_option("--player", args.order.player, "The position to fill, from 0 [any]");
  for (CLI::App* const command : {&replace, &fill}) {
    command->add_option("--name", args.order.name, "The newcomer's name")->check(utf8());
    command->add_option("--setup", args.order.text, "The newcomer's setup for the game, as text");
    command->add_option("--rtt", args.order.round_trips, "The newcomer's round trips")
        ->type_name("SITE=MS")
        ->check(utf8())
        ->delimiter(',')
        ->allow_extra_args(false)
        ->required(command == &fill);
  }
  order("command", "Send the game a command")
      .add_option("text", args.order.text, "The command, of up to 1,024 bytes")
      ->required();
}

void add_endings_command(CLI::App& app, Arguments& args) {
  CLI::App& endings = add_call(app, "endings", "Print how matches ended, a line of JSON each", args.target);
  endings.add_option("--cursor", args.endings.cursor, "Where to start: a cursor, or `now` [the oldest]");
  endings
      .add_option("--cursor-file", args.endings.cursor_file,
                  "Start from the cursor in this file if it exists, and keep it up to date")
      ->type_name("FILE");
  endings.add_flag("--follow", args.endings.follow, "Wait for more");
  endings.callback([&] { print_endings(args.target, args.endings); });
}

void add_match_commands(CLI::App& app, Arguments& args) {
  CLI::App& match = *app.add_subcommand("match", "Create, show, change or end a match, or read its result");
  match.require_subcommand(1);

  CLI::App& create = add_call(match, "create", "Create a match and print its tickets", args.target);
  create.add_option("request", args.operand, "A file of JSON, or - for standard input")->required();
  create
      .add_option("--creation-id", args.creation_id,
                  "Your own name for this request, so that a repeat gets the same match")
      ->check(utf8());
  create.callback([&] { create_match(args.target, args.operand, args.creation_id); });

  const auto about_one = [&](const std::string& name, const std::string& description) -> CLI::App& {
    CLI::App& command = add_call(match, name, description, args.target);
    command.add_option("match", args.operand, "The match's id")->required();
    return command;
  };
  about_one("show", "Say where a match is").callback([&] { show_match(args.target, args.operand); });
  about_one("end", "End a match").callback([&] { end_match(args.target, args.operand); });
  add_order_commands(match, args);
  CLI::App& result = about_one("result", "Print a match's saved result");
  result.add_flag("--wait", args.flag, "Wait for the match to finish");
  result.callback([&] { print_result(args.target, args.operand, args.flag); });
  about_one("explain", "Say who lagged in a match, and why").callback([&] {
    explain_match(args.target, args.operand);
  });
  CLI::App& recording = about_one("recording", "Download a match's recording");
  recording.add_option("--out", args.file, "The file to write [MATCH.twr]")->type_name("FILE");
  recording.add_flag("--wait", args.flag, "Wait for the match to finish");
  recording.callback([&] { download_recording(args.target, args.operand, args.file, args.flag); });
  CLI::App& states = about_one("states", "After a divergence, fetch both states and say where they differ");
  states.add_option("--standby", args.standby, "The relay that logged the divergence [ask each]")
      ->type_name("NAME");
  states.add_option("--out", args.file, "The folder for the two files [the current one]")
      ->check(CLI::ExistingDirectory);
  states.callback([&] { fetch_diverged_states(args.target, args.operand, args.standby, args.file); });
}

void add_replay_command(CLI::App& app, Arguments& args) {
  CLI::App& replay =
      *app.add_subcommand("replay", "Play a recording again, and verify its states and result");
  replay.add_option("file", args.file, "A recording, from `tidewater match recording`")->required();
  auto* module = replay.add_option("--module", args.game.path, "The game's shared library [the mesh file's]")
                     ->type_name("FILE");
  replay.add_option("--options", args.game.options, "The module's options, as in the mesh file")
      ->needs(module);
  replay.add_flag("--fault", args.flag, "Also repeat the call in which the game crashed or hung");
  auto* mesh = add_mesh_option(replay, args.target);
  replay.callback([&args, mesh] {
    // A replay needs no mesh, so the usual file may be absent.
    const bool has_mesh = mesh->count() > 0 || !environment("TIDEWATER_MESH").empty() ||
                          std::filesystem::exists(args.target.mesh);
    // On a thread, so that the game has the stack that it had on a relay.
    std::async(std::launch::async, [&] {
      replay_recording(args.file, args.game, has_mesh ? args.target.mesh : "", args.flag);
    }).get();
  });
}

void add_game_commands(CLI::App& app, GameCheckRequest& request) {
  CLI::App& game = *app.add_subcommand("game", "Check a game module")->require_subcommand(1);
  CLI::App& check = *game.add_subcommand("check", "Find nondeterminism, and measure cost, without a network");
  check.add_option("module", request.module, "The game's shared library")->required();
  check.add_option("--options", request.options, "The module's options, as in the mesh file");
  check.add_option("--setup", request.setup, "The match's setup, as text");
  check.add_option("--player-setup", request.player_setup, "Every player's setup, as text");
  check.add_option("--players", request.players, "How many players a match has [the game's most]");
  check.add_option("--teams", request.teams, "How many teams the players are dealt to")
      ->capture_default_str();
  check.add_option("--ticks", request.ticks, "How many ticks to play with each kind of player")
      ->capture_default_str();
  check.add_option("--seed", request.seed, "The same seed plays the same matches")->capture_default_str();
  check.callback([&] {
    if (const int status = run_game_check(request, std::cout); status != 0) throw CLI::RuntimeError(status);
  });
}

/// Or the first socket would get a closed one's number, and what is printed. Closed output still fails.
void occupy_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 &&
        open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY) < 0)
      fail_with_errno("/dev/null");
  }
}

/// A reload may be asked for while the libraries set themselves up, before main(). It waits for the relay.
void hold_reloads(int argc, char** argv, char** /*environment*/) {
  if (argc < 2 || std::string_view(argv[1]) != "relay") return;
  sigset_t hangup;
  sigemptyset(&hangup);
  sigaddset(&hangup, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &hangup, nullptr);
}
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kHoldReloads = &hold_reloads;

int run(int argc, char** argv) {
  occupy_standard_descriptors();
  CLI::App app("Tidewater hosts real-time matches on a mesh of relays.", "tidewater");
  app.set_version_flag("--version", TIDEWATER_VERSION);
  app.require_subcommand(1);
  // The error repeats any word that was not expected, such as the value of a `--token`.
  app.failure_message([](const CLI::App* command, const CLI::Error& error) {
    return CLI::FailureMessage::help(command, CLI::Error(error.get_name(), without_secrets(error.what())));
  });
  Arguments args;
  if (const std::string mesh = environment("TIDEWATER_MESH"); !mesh.empty()) args.target.mesh = mesh;
  add_relay_commands(app, args);
  add_data_commands(app, args);
  add_mesh_commands(app, args);
  add_match_commands(app, args);
  add_endings_command(app, args);
  add_replay_command(app, args);
  add_game_commands(app, args.game_check);
  read_values_strictly(app);
  try {
    app.parse(words_to_parse({argv, argv + argc}));
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadUsage;
  }
  flush_output();
  return 0;
}

}  // namespace
}  // namespace tw::cli

int main(int argc, char** argv) {
  if (argc == 1 && std::string_view(argv[0]) == tw::gateway::kProcessName) tw::gateway::run_child();
  if (argc == 1 && std::string_view(argv[0]) == tw::Watcher::kProcessName)
    tw::Watcher::run_child(STDIN_FILENO);
  try {
    return tw::cli::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "tidewater: " << error.what() << '\n';
    return tw::cli::kFailed;
  }
}
