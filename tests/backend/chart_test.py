"""The Helm chart, as a real API server takes it. No pod runs: their commands run here, each on a loopback address."""

import json
import os
import pathlib
import secrets
import ssl
import subprocess
import tempfile
import unittest
import urllib.request

from mesh import eventually

CHART = pathlib.Path(__file__).parents[2] / "deploy/helm"
SITES = ("london", "Paris_2", "oslo", "milan")


class Chart(unittest.TestCase):
    """CI alone runs it, since Debian packages neither Helm nor the API server."""

    def setUp(self):
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.hosts = ("127.{}.{}.{}".format(*(os.getpid() % 65536).to_bytes(2, "big"), n) for n in range(2, 255))
        self.token = secrets.token_hex()
        for name, text in (("token", self.token), ("secret", secrets.token_hex())):
            (self.folder / name).touch(0o600)
            (self.folder / name).write_text(text)
        self.output("openssl", "req", "-x509", "-nodes", "-subj=/CN=test", "-keyout=tls.key", "-out=tls.crt")

    def output(self, *command, given=None):
        done = subprocess.run(command, cwd=self.folder, input=given, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def start(self, *command, **options):
        process = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], cwd=self.folder, **options)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)

    def get(self, url):
        trust = ssl.create_default_context(cafile=self.folder / "tls.crt")
        trust.check_hostname = False
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
        try:
            with opener.open(urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})) as reply:
                return reply.read().decode()
        except OSError:
            return ""

    def start_api_server(self):
        host = next(self.hosts)
        store = f"http://{host}:2379"
        (self.folder / "users").write_text(f"{self.token},admin,1,system:masters")
        self.start("etcd", f"--listen-client-urls={store}", f"--advertise-client-urls={store}",
                   f"--listen-peer-urls=http://{host}:2380", stderr=subprocess.DEVNULL)
        self.start("kube-apiserver", f"--etcd-servers={store}", f"--bind-address={host}", f"--advertise-address={host}",
                   "--endpoint-reconciler-type=none", "--tls-cert-file=tls.crt", "--tls-private-key-file=tls.key",
                   "--token-auth-file=users", "--service-account-issuer=test", "--service-account-key-file=tls.key",
                   "--service-account-signing-key-file=tls.key", stderr=subprocess.DEVNULL)
        eventually(lambda: self.get(f"https://{host}:6443/readyz"))
        return f"https://{host}:6443"

    def as_on(self, host, text):
        """Gives a pod's paths and its wildcard address their places on this machine."""
        for shared in ("/run/secrets/tidewater", "/etc/tidewater"):
            text = text.replace(shared, str(self.folder))
        return text.replace("/var/lib/tidewater", str(self.folder / host)).replace("[::]", host)

    def run_pod(self, workload, host):
        (container,) = workload["spec"]["template"]["spec"]["containers"]
        environment = {each["name"]: each.get("value", host) for each in container.get("env", [])}
        environment["PATH"] = f"{os.path.dirname(os.environ['TIDEWATER'])}:{os.defpath}"
        command = container["command"] + container.get("args", [])
        self.start(*(self.as_on(host, word) for word in command), env=environment)

    def test_the_server_takes_it_and_its_commands_form_a_mesh(self):
        sites = [{"name": name, "id": id, "address": next(self.hosts)} for id, name in enumerate(SITES, 1)]
        sites[0] |= {"nodeSelector": {"zone": "a"}, "listedNodeSelector": {"public": "yes"}}
        renamed = [*sites[:-1], sites[-1] | {"name": "lombardy", "siteId": "milan"}]
        values = {"image": "tidewater", "sites": renamed, "meshFile": "retention_days = 30", "joined": {"threads": 2}}
        manifest = self.output("helm", "template", "arena", CHART, "--values=-", given=json.dumps(values))
        taken = json.loads(self.output(
            "kubectl", f"--server={self.start_api_server()}", f"--token={self.token}", "--insecure-skip-tls-verify",
            "--kubeconfig=/dev/null", "--cache-dir=cache", "apply", "--dry-run=server", "--validate=strict",
            "--output=json", "--filename=-", given=manifest))["items"]

        def of_kind(kind):
            return [each for each in taken if each["kind"] == kind]

        def site_of(workload):
            return workload["spec"]["selector"]["matchLabels"]["site"]

        self.assertEqual(of_kind("StatefulSet")[0]["spec"]["template"]["spec"]["nodeSelector"], {"zone": "a", "public": "yes"})
        self.assertEqual(of_kind("Deployment")[0]["spec"]["template"]["spec"]["nodeSelector"], {"zone": "a"})
        (volume,) = of_kind("Deployment")[0]["spec"]["template"]["spec"]["volumes"]
        self.assertEqual([item["key"] for item in volume["secret"]["items"]], ["secret", "tls.crt", "tls.key"])
        listed = {site["name"]: site["address"] for site in sites}
        tables = of_kind("ConfigMap")[0]["data"]["mesh.toml"].split("[[sites]]")
        (self.folder / "mesh.toml").write_text("[[sites]]".join(map(self.as_on, ["", *listed.values()], tables)))
        joined = {name: next(self.hosts) for name in SITES}
        for hosts, kind in ((listed, "StatefulSet"), (joined, "Deployment")):
            for workload in of_kind(kind):
                self.run_pod(workload, hosts[site_of(workload)])
            for host in hosts.values():
                eventually(lambda: self.get(f"https://{host}:7080/readyz"))

        def relays_up():
            return sum(peer["up"] for peer in json.loads(self.get(f"https://{listed['oslo']}:7080/v1/status"))["peers"])

        eventually(lambda: relays_up() == 2 * len(SITES))
        self.assertEqual(of_kind("StatefulSet")[-1]["metadata"]["name"], "arena-milan-listed")
        self.assertEqual(len(of_kind("HorizontalPodAutoscaler")), len(SITES))
        for autoscaler in of_kind("HorizontalPodAutoscaler"):
            metric = autoscaler["spec"]["metrics"][0]["external"]["metric"]
            site = metric["selector"]["matchLabels"]["site"]
            host = next(each["address"] for each in renamed if each["name"] == site)
            self.assertRegex(self.get(f"https://{host}:7080/metrics"), rf'(?m)^{metric["name"]}{{.*site="{site}"')
