import swarmcast.SwarmcastException
import swarmcast.Viewer
import swarmcast.ViewerListener
import swarmcast.ViewerOptions
import swarmcast.ViewerState

/** Prints an address for a player, and then obeys what is typed, as an app would obey its system. */
fun main(arguments: Array<String>) {
    val listener = object : ViewerListener {
        override fun onState(state: ViewerState) = System.err.println(state::class.simpleName)
    }
    val viewer = try {
        Viewer(arguments[0], ViewerOptions(metered = false), listener)
    } catch (error: SwarmcastException) {
        System.err.println("error: ${error.message}")
        kotlin.system.exitProcess(1)
    }
    viewer.use {
        System.err.println("Play ${viewer.hlsUrl()}")
        for (line in generateSequence(::readlnOrNull)) when (line) {
            "pause" -> viewer.pause()
            "resume" -> viewer.resume()
            "cellular" -> viewer.networkChanged(metered = true)
            "wifi" -> viewer.networkChanged(metered = false)
            else -> System.err.println(viewer.stats())
        }
    }
}
