package swarmcast

import android.content.Context
import android.net.ConnectivityManager
import android.net.Network
import android.net.NetworkCapabilities
import android.os.Handler
import androidx.media3.common.MediaItem
import androidx.media3.common.MimeTypes
import androidx.media3.common.Player
import java.io.Closeable
import java.util.concurrent.Executors

/**
 * Plays a broadcast in a Media3 [player] until it is closed. It follows the device's network, and prepares the player
 * again after a failed load. Make it and close it on the player's thread.
 *
 * @param options Its `metered` is replaced by what the system says.
 * @param item Your DRM settings and metadata. Media3 keeps the first only beside an address, which is replaced.
 * @param onState Is called on the player's thread.
 */
class SwarmcastPlayback @JvmOverloads constructor(
    context: Context,
    private val player: Player,
    private val link: String,
    private val options: ViewerOptions = ViewerOptions(metered = true),
    private val item: MediaItem = MediaItem.EMPTY,
    private val onState: (ViewerState) -> Unit = {},
) : Closeable {
    /** For its figures, and to change its options. It is null until it has started, and after [close]. */
    var viewer: Viewer? = null
        private set

    private val connectivity = context.getSystemService(ConnectivityManager::class.java)
    private val playerThread = Handler(player.applicationLooper)

    /** Starting looks up a name, and stopping waits for goodbyes, so neither may hold up the player's thread. */
    private val background = Executors.newSingleThreadExecutor()
    private var isClosed = false
    private var state: ViewerState = ViewerState.Connecting

    private val viewerListener = object : ViewerListener {
        override fun onState(state: ViewerState) = later { report(state) }
    }

    private val networkListener = object : ConnectivityManager.NetworkCallback() {
        override fun onCapabilitiesChanged(network: Network, capabilities: NetworkCapabilities) = later {
            viewer?.networkChanged(metered = !capabilities.hasCapability(NetworkCapabilities.NET_CAPABILITY_NOT_METERED))
        }
    }

    private val recovery = PlayerRecovery(player) { !isClosed && !isOver }

    /** With a playlist, the CDN goes on without the swarm. */
    private val isOver get() = options.playlist == null && (state is ViewerState.Ended || state is ViewerState.Failed)

    init {
        player.addListener(recovery)
        connectivity.registerDefaultNetworkCallback(networkListener)
        start()
    }

    /** Stops the player, and leaves the swarm. */
    override fun close() {
        if (isClosed) return
        isClosed = true
        connectivity.unregisterNetworkCallback(networkListener)
        player.removeListener(recovery)
        player.stop()
        val leaving = viewer.also { viewer = null }
        background.execute { leaving?.close() }
        background.shutdown()
    }

    private fun start(): Unit = background.execute {
        try {
            val started = Viewer(link, options.copy(metered = connectivity.isActiveNetworkMetered), viewerListener)
            if (!playerThread.post { play(started) }) started.close()
        } catch (_: SwarmcastException.Network) {
            later(RETRY_MS) { start() }
        } catch (error: SwarmcastException) {
            later { report(ViewerState.Failed(error.message.orEmpty())) }
        }
    }

    private fun play(started: Viewer) {
        if (isClosed) return Thread(started::close).start()
        viewer = started
        // The network may have changed while it was starting.
        started.networkChanged(connectivity.isActiveNetworkMetered)
        player.setMediaItem(item.buildUpon().setUri(started.hlsUrl()).setMimeType(MimeTypes.APPLICATION_M3U8).build())
        player.prepare()
    }

    private fun report(newState: ViewerState) {
        state = newState
        onState(newState)
    }

    /** Runs [action] on the player's thread, unless this has been closed by then. */
    private fun later(delayMs: Long = 0, action: () -> Unit) {
        playerThread.postDelayed({ if (!isClosed) action() }, delayMs)
    }

    private companion object {
        const val RETRY_MS = 1_000L
    }
}
