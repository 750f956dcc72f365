"""Real MQTT brokers with their default limits."""
import contextlib
import sys

from harness import is_listening, resolve_classpath, run_tieline, start_mosquitto, start_process, wait_until


@contextlib.contextmanager
def start_hivemq(work_directory, port):
    home_directory = work_directory / "hivemq"
    (home_directory / "conf").mkdir(parents=True)
    (home_directory / "conf/config.xml").write_text(f"""<hivemq>
<listeners><tcp-listener><port>{port}</port><bind-address>127.0.0.1</bind-address></tcp-listener></listeners>
<persistence><mode>in-memory</mode></persistence>
<anonymous-usage-statistics><enabled>false</enabled></anonymous-usage-statistics>
</hivemq>""")
    main_file = home_directory / "Broker.java"
    main_file.write_text("""void main(String[] arguments) throws Exception {
  com.hivemq.embedded.EmbeddedHiveMQ.builder().withConfigurationFolder(Path.of(arguments[0])).build().start().join();
  Thread.currentThread().join();
}""")
    command = [run_tieline("--print-jdk").stdout.strip() + "/bin/java", "-Xmx512m", f"-Dhivemq.home={home_directory}",
               "-cp", resolve_classpath("HIVEMQ_CLASSPATH"), main_file, home_directory / "conf"]
    with start_process(command, work_directory / "hivemq.log") as broker:
        wait_until(lambda: is_listening(port), 60, f"HiveMQ listens on port {port}")
        yield broker


def start_mqtt_broker(work_directory, port):
    """Starts HiveMQ if the script has the option --hivemq, and otherwise mosquitto."""
    return start_hivemq(work_directory, port) if "--hivemq" in sys.argv else start_mosquitto(work_directory, port, queue_limit=None)
