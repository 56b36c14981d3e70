// Polls /v1/cluster and shows it. Data reaches the page only as text nodes, never as markup.

const POLL_INTERVAL_MILLIS = 1000;
const RECOVERY_POLL_INTERVAL_MILLIS = 200;
const REQUEST_TIMEOUT_MILLIS = 3000;
const RATE_WINDOW_MILLIS = 2000;
const HISTORY_MILLIS = 60_000;
const HTTP_PORT_OFFSET = 2;

/** Any other token is unknown, and could fail every request before the replica answers 401. */
const TOKEN_PATTERN = /^[!-~]{1,1024}$/;

const integerFormat = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const decimalFormat = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });

/** Recent responses as {time, cluster}, oldest first. */
let samples = [];

/** Each tile's recent {time, value} points, by element id. */
const histories = new Map();

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const formatRate = (rate) => integerFormat.format(rate);
const formatLatency = (seconds) => `${decimalFormat.format(seconds * 1000)} ms`;

function formatBytes(byteCount) {
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${decimalFormat.format(byteCount / 1000 ** exponent)} ${['B', 'kB', 'MB', 'GB'][exponent]}`;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Returns the requests that a replica answered between two samples, by latency bucket; none across a restart. */
function subtractCounts(member, earlierMember, field) {
  const isSameProcess = member.status && member.status.start_time === earlierMember.status?.start_time;
  return isSameProcess ? member[field].map((count, index) => count - earlierMember[field][index]) : [];
}

/** Uses the replica's own times: a response may arrive long after its counts were read. */
function computeRate(counts, member, earlierMember) {
  const seconds = (member.counts_millis - earlierMember.counts_millis) / 1000;
  return seconds > 0 ? sumValues(counts) / seconds : 0;
}

/** Returns the upper bound of the bucket that holds the 99th percentile of all replicas, or null without requests. */
function computeP99(countsByReplica, bounds) {
  let remainingCount = 0.99 * sumValues(countsByReplica.flat());
  if (remainingCount === 0) {
    return null;
  }
  return bounds.find((bound, index) => {
    remainingCount -= sumValues(countsByReplica.map((counts) => counts[index] ?? 0));
    return remainingCount <= 0;
  }) ?? bounds.at(-1);
}

function renderTile(id, time, value, formatValue) {
  getElement(id).textContent = value === null ? '–' : formatValue(value);
  const history = (histories.get(id) ?? []).filter((point) => time - point.time <= HISTORY_MILLIS);
  if (value !== null) {
    history.push({ time, value });
  }
  histories.set(id, history);
  const maxValue = Math.max(...history.map((point) => point.value)) || 1;
  const points = history.map(
    (point) => `${120 * (1 - (time - point.time) / HISTORY_MILLIS)},${30 * (1 - point.value / maxValue)}`);
  getElement(`${id}-history`).setAttribute('points', points.join(' '));
}

function renderVerdict({ sales, summary, warnings }) {
  getElement('sales').textContent = summary;
  getElement('verdict').className = `card wide ${sales !== 'RUNNING' ? 'bad' : warnings.length > 0 ? 'warning' : 'good'}`;
  getElement('warnings').replaceChildren(...warnings.map((warning) => createElement('li', '', warning)));
}

function renderTolerance({ sales, failure_tolerance, voting_count, complete_count, replicas }) {
  const style = voting_count === replicas.length ? 'good' : failure_tolerance > 0 ? 'warning' : 'bad';
  const shortfall = sales === 'UNREACHABLE' ? 'Unknown' : 'No quorum';
  getElement('tolerance').textContent = failure_tolerance < 0 ? shortfall : failure_tolerance;
  getElement('tolerance').className = `figure ${style}`;
  getElement('tolerance-note').replaceChildren(
    `${voting_count} of ${replicas.length} replicas vote`,
    document.createElement('br'),
    `${complete_count} of ${replicas.length} are complete copies`);
}

/** Returns the cells for a replica's sales, vote and copy. */
function createHealthCells(status) {
  if (!status) {
    return [createElement('td', 'bad', '● unreachable'), createElement('td', '', '–'), createElement('td', '', '–')];
  }
  const createCell = (isGood, text) => createElement('td', isGood ? 'good' : 'warning', text);
  const copy = status.disk_stalled ? 'disk stalled' : status.complete ? 'complete' : 'incomplete';
  return [
    createCell(status.sales === 'RUNNING', `● ${status.sales.toLowerCase().replace('_', ' ')}`),
    createCell(status.voting, status.voting ? 'yes' : 'no'),
    createCell(status.complete, status.checkpointing ? `${copy}, checkpointing` : copy),
  ];
}

/** A replica that is far behind may not know the commit index, so progress is measured against the highest one. */
function findCommitIndex(cluster) {
  return Math.max(...cluster.replicas.map((member) => member.status?.commit_index ?? 0));
}

function renderReplicas(cluster, requestRates) {
  const commitIndex = findCommitIndex(cluster);
  getElement('replicas').replaceChildren(...cluster.replicas.map(({ replica_id, address, status }, index) => {
    const numbers = status
      ? [status.term, status.applied_index, Math.max(0, commitIndex - status.applied_index), requestRates[index]]
        .map((value) => integerFormat.format(value)).concat(formatBytes(status.state_bytes))
      : Array(5).fill('–');
    return createElement('tr', '',
      createElement('td', '', replica_id),
      createElement('td', '', status?.site ? `${address} (${status.site})` : address),
      createElement('td', '', status?.version ?? '–'),
      createElement('td', status?.role === 'LEADER' ? 'leader' : '', status?.role.toLowerCase() ?? '–'),
      ...createHealthCells(status),
      ...numbers.map((text) => createElement('td', 'number', text)));
  }));
}

/** Returns the reads per second of all readers. A count that has fallen is of a new process. */
function renderReaders(cluster, earlierCluster, seconds) {
  const commitIndex = findCommitIndex(cluster);
  const rates = cluster.readers.map(({ name, read_count }) => {
    const count = read_count - earlierCluster.readers.find((reader) => reader.name === name)?.read_count;
    return seconds > 0 && count > 0 ? count / seconds : 0;
  });
  getElement('readers-card').hidden = cluster.readers.length === 0;
  getElement('readers').replaceChildren(...cluster.readers.map((reader, index) => {
    const isSilent = reader.applied_index === undefined;
    const state = reader.serving ? ['good', '● serving'] : isSilent ? ['bad', '● unreachable'] : ['warning', '● not serving'];
    return createElement('tr', '',
      createElement('td', '', reader.name),
      createElement('td', '', reader.site ? `${reader.address} (${reader.site})` : reader.address),
      createElement('td', ...state),
      createElement('td', '', isSilent ? '–' : reader.complete ? 'complete' : 'incomplete'),
      createElement('td', '', reader.publisher ?? '–'),
      createElement('td', 'number', isSilent ? '–' : integerFormat.format(Math.max(0, commitIndex - reader.applied_index))),
      createElement('td', 'number', isSilent ? '–' : formatRate(rates[index])));
  }));
  return sumValues(rates);
}

/** Returns the text and the graphic of a recovery's current step: loading partitions, and then fetching details or applying the log. */
function describeProgress({ status, segment_map }, commitIndex) {
  const { route, pending_segment_count, changed_bytes, remainder } = status.recovery;
  if (segment_map === '') {
    return ['choosing how to recover', ''];
  }
  const backlog = `${integerFormat.format(Math.max(0, commitIndex - status.applied_index))} log entries to apply`;
  if (route !== 'transfer' || pending_segment_count === 0) {
    // A replay starts at the replica's checkpoint, and has all its partitions from the start.
    const bar = document.createElement('progress');
    if (route === 'replay' && commitIndex > status.applied_index) {
      bar.max = Math.max(1, commitIndex - status.checkpoint_index);
      bar.value = Math.max(0, status.applied_index - status.checkpoint_index);
    } else if (route === 'transfer' && remainder) {
      bar.max = changed_bytes + remainder.missing_bytes;
      bar.value = changed_bytes;
    }
    return [route === 'none' ? backlog : `${route}, ${backlog}`, bar];
  }
  const cells = [...atob(segment_map)].map((percentage) => {
    const cell = document.createElement('div');
    cell.style.setProperty('--loaded', `${percentage.charCodeAt(0)}%`);
    return cell;
  });
  const loadedCount = cells.length - pending_segment_count;
  return [
    `${route}, ${loadedCount} of ${cells.length} partitions loaded, ${backlog}`,
    createElement('div', 'segment-map', ...cells),
  ];
}

function describeRecovery(member, commitIndex) {
  const { bytes_by_replica, timeline, remainder } = member.status.recovery;
  const [step, graphic] = describeProgress(member, commitIndex);
  const time = remainder?.seconds === undefined ? '' : `, about ${integerFormat.format(remainder.seconds)} s`;
  const text = remainder ? `${step}; ${formatBytes(remainder.missing_bytes)} left${time}` : step;
  const sources = bytes_by_replica.flatMap(
    (byteCount, index) => (byteCount > 0 ? [`${formatBytes(byteCount)} from replica ${index + 1}`] : []));
  const steps = timeline.map(({ name, millis }) => `${name.replaceAll('_', ' ')} ${decimalFormat.format(millis / 1000)} s`);
  return createElement('div', '',
    createElement('p', '', `Replica ${member.replica_id}: ${text}`),
    graphic,
    createElement('p', 'note', sources.join(' · ')),
    createElement('p', 'note', steps.join(' · ')));
}

function renderRecoveries(cluster) {
  const recovering = cluster.replicas.filter(({ status }) => status && !status.complete && !status.disk_stalled);
  getElement('recoveries').replaceChildren(...(recovering.length > 0
    ? recovering.map((member) => describeRecovery(member, findCommitIndex(cluster)))
    : [createElement('p', 'note', 'No replica is recovering.')]));
}

function renderHotTrains(hotTrains) {
  const rows = hotTrains.map(({ train, date, share }) => {
    const bar = createElement('div', 'bar');
    bar.style.width = `${(100 * share) / hotTrains[0].share}%`;
    return createElement('tr', '',
      createElement('td', '', createElement('bdi', '', train)),
      createElement('td', '', date),
      createElement('td', 'bar-cell', bar),
      createElement('td', 'number', `${(100 * share).toFixed(1)}%`));
  });
  getElement('hot-trains').replaceChildren(
    ...(rows.length > 0 ? rows : [createElement('tr', '', createElement('td', 'note', 'None to show.'))]));
}

function renderCluster(cluster) {
  const time = performance.now();
  const previous = samples.at(-1);
  samples = samples.filter((sample) => sample === previous || time - sample.time <= RATE_WINDOW_MILLIS);
  samples.push({ time, cluster });
  const [earlier] = samples;
  const requestRates = cluster.replicas.map(() => 0);
  const findEarlier = (member) => earlier.cluster.replicas.find((other) => other.replica_id === member.replica_id) ?? {};
  const readerRate = renderReaders(cluster, earlier.cluster, (time - earlier.time) / 1000);
  for (const kind of ['command', 'read']) {
    const counts = cluster.replicas.map(
      (member) => subtractCounts(member, findEarlier(member), `${kind}_counts`));
    const rates = cluster.replicas.map(
      (member, index) => computeRate(counts[index], member, findEarlier(member)));
    rates.forEach((rate, index) => { requestRates[index] += rate; });
    const totalRate = sumValues(rates) + (kind === 'read' ? readerRate : 0);
    renderTile(`${kind}-rate`, time, samples.length > 1 ? totalRate : null, formatRate);
    renderTile(`${kind}-p99`, time, computeP99(counts, cluster.latency_bounds_seconds), formatLatency);
  }
  getElement('identity').textContent = `Cluster ${cluster.cluster_id}, seen from replica ${cluster.replica_id}`;
  renderVerdict(cluster);
  renderTolerance(cluster);
  renderReplicas(cluster, requestRates);
  renderRecoveries(cluster);
  renderHotTrains(cluster.hot_trains);
}

/** An error replaces the figures, which would otherwise describe a state that has passed. */
function showError(message) {
  getElement('error').textContent = message;
  getElement('error').hidden = message === '';
  getElement('cluster').hidden = message !== '';
}

function showSignIn(hadToken) {
  sessionStorage.removeItem('token');
  showError(hadToken ? 'The token is unknown or revoked.' : '');
  getElement('cluster').hidden = true;
  getElement('sign-in').hidden = false;
  getElement('token').focus();
}

async function pollCluster() {
  const token = sessionStorage.getItem('token');
  if (token !== null && !TOKEN_PATTERN.test(token)) {
    showSignIn(true);
    return;
  }
  let intervalMillis = POLL_INTERVAL_MILLIS;
  try {
    const response = await fetch('v1/cluster', {
      headers: token ? { Authorization: `Bearer ${encodeURI(token)}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    if (response.status === 401) {
      showSignIn(token !== null);
      return;
    }
    const body = await response.json();
    if (response.status === 421) {
      showError('This replica is a reader. Any voter serves the dashboard.');
      return;
    }
    if (!response.ok) {
      throw new Error(body.detail);
    }
    renderCluster(body);
    showError('');
    if (body.replicas.some((member) => !member.status?.complete)) {
      intervalMillis = RECOVERY_POLL_INTERVAL_MILLIS;
    }
  } catch (error) {
    const others = samples.at(-1)?.cluster.replicas
      .filter((member) => member.replica_id !== samples.at(-1).cluster.replica_id)
      .map((member) => member.address.replace(/\d+$/, (port) => Number(port) + HTTP_PORT_OFFSET));
    showError(`This replica does not answer (${error.message}), so it is unknown whether sales are running. `
      + `Any other replica serves the same page${others?.length ? `: ${others.join(', ')}` : ''}.`);
  }
  setTimeout(pollCluster, intervalMillis);
}

getElement('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', getElement('token').value.trim());
  getElement('token').value = '';
  getElement('sign-in').hidden = true;
  pollCluster();
});

pollCluster();
